# An export failed after a telescope had returned to air within one keyframe interval

**Found by** an outside load test, with keyframes 2 s apart and a sender that was killed just after a cut to it.

**How it showed.** `export` said "chunk 14 was given after chunk 18", wrote no file, and exited with 1.

**Cause.** The first telescope stood in from its last keyframe, so one run had signed some of its seconds twice. The show has them once and in their tape's order, and then the other telescope's chunk, whose number is lower. The MP4 writer refused numbers that fell within a run. In the replay, ffmpeg dropped that chunk for its earlier timestamps.

**Fix.** The writer takes a lower number for a break, and the replay gives ffmpeg timestamps that rise. Both also join a sender's next second across skipped numbers of one run, if its pictures' checksum agrees.

**Other options and wrong turns.** A quick cut back by the operator does not show it, since that waits for the next keyframe. Two more runs of the same seed passed.

**Test.** TestAnExportTakesOneRunsChunksInTheOrderOfTheirPictures and TestAReplayJoinsASendersSecondThatOneRunHasSignedAgain

**Cost.** The replay reads two more chunks at each such join.
