# The Archive page's replay can stop at a pause in ffmpeg's pictures

**Found by** a tester of the pages. **This is open, and no fix was tried.**

**How it showed.** ffmpeg, with B-frames, got no pictures for 5.5 s while the sound went on. The replay held the last picture for 12 s, and played the rest 4.7 s late.
With a live source it stopped at 13.1 s for good, in most runs. The browser's own replay is right.

**Cause, by reading.** The times of showing jump two frames before the times of decoding do. `closeHole` closes only a hole in the latter, so hls.js still moves the segments that follow.

**Test.** TestTheArchivePageHoldsAPauseInThePicturesForItsOwnLength is expected to fail.
