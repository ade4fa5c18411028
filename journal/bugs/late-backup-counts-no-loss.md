# A backup that was started late said that nothing was lost

**Found by** an outside test of the operator's tools.

**How it showed.** The origin died with 15 played seconds waiting. Its key was then started with `--backup`, and reported no loss, known or unknown.

**Cause.** A backup on an empty disk was excused, because the other origin reports its own losses.

**Fix.** A backup that has acted counts one loss of unknown size until it has heard the other origin, and for good if that has lost its disk.

**Test.** TestABackupThatNeverHeardTheFirstOriginDoesNotSayThatNothingWasLost.

**Cost.** None.
