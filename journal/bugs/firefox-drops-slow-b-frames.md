# Firefox missed pictures in the replay of a slow camera with B-frames

**Found by** the work on [the replay's breaks](../replay-breaks.md).

**How it showed.** At one picture a second, Firefox showed 15 and 13 of 20 in two runs.

**Cause.** It seems to decode about ten pictures ahead. Whenever the next segment is missing it puts out all that it has, and then drops the B-frames that belong before those.

**Fix.** The Archive page pauses such a video until 12 pictures have come, or none has for 3 s. Firefox then showed all 20 in four runs of four.

**Test.** TestTheArchivePageGivesASlowCamerasBFramesAHeadStart checks the wait, in Chromium. It replaces an expected failure that looked only at the segments' times.

**Cost.** That replay starts as much later as 12 segments take to load. Keepers that are slower than the show can still cost pictures.
