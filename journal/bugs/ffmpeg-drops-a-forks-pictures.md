# ffmpeg drops pictures of the replay at a fork

**Found by** an outside test of a takeover between keyframes, when it was run again on a busy machine.

**How it showed.** The export had every frame that the viewer had played. ffmpeg got up to a second less of them from the replay, in 5 of 6 runs. In all 6 it also lost frames of the other side of the fork.

**Cause.** The playlist had those chunks. But the show has both sides of a fork, one after the other, and each kept its origin's timestamps. ffmpeg ignores the discontinuity, and drops pictures whose timestamps it has passed.
The playlist already gave ffmpeg and mpv one rising timeline, but only if the show had late seconds, or went back within one run.

**Fix.** `timestampsMayFall` holds for any change of runs too.

**Test.** TestFFmpegGetsEveryPictureOfAReplayWithAFork got 150 of 180 pictures without the fix. With it, the outside test's replay had the same frames as its export in 6 of 6 runs, one of them with keyframes 8 s apart.

**Cost.** For ffmpeg and mpv, the playlist of a show with several runs reads the chunks at the ends of each stretch, for 5 s at most, and puts 0.1 s between stretches. A stretch that cannot be read in that time is followed by a leap of 30 s. mpv was not tried.

**Not traced.** A test with random faults had once reported frames that were exported and not replayed. Its one run with the fix passed, which does not show that the cause was the same.
