# The console counted viewers who were behind as watching the small picture

**Found by** the simulator (`--backup` 93 with seed 1).

**How it showed.** The console had 25 on the small picture, where at most 6 were.

**Cause.** They had played the backup's run, which then failed. Their small nodes played the first origin's, whose numbers are lower, so no screen showed those seconds. The count went by the node and not by the screen.

**Fix.** A small node whose numbers the full picture has passed counts its person as behind.

**Test.** TestASmallPictureWhoseNumbersTheScreenHasPassedIsNotLive. That run now has no wrong count. **Cost.** None.
