# A crash after the end hid the video that had waited

**Found by** an outside test of known losses.

**How it showed.** The show was ended while 30 s waited, and the origin crashed. It then said that nothing was lost.

**Cause.** Such video is counted only as it falls due, and a crash after the end counted as harmless.

**Fix.** The origin's record says whether video from before the end is still waiting. A crash then counts as a loss of unknown length.

**Test.** TestACrashAfterTheEndDoesNotHideTheVideoThatWaited.

**Cost.** The record says so once a chunk has waited for a second, so it misses a crash in the first seconds of such a source.
