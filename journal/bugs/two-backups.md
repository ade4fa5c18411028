# After the first origin was replaced as the manual says, both origins were backups

**Found by** an outside test of the operator's day. The fifth release has it too.

**How it showed.** An end was never confirmed, and could undo itself, so that pictures from off air were exported with exit 0. If one command had `--reopen`, the two overruled each other without end, and each keeper's disk grew by up to 25 GB a day. That flag also put an ended show back on air.

**Cause.** Chunk numbers and decisions tell the origins apart by which is the backup, and nothing made sure that only one was.

**Fix.** Two origins in one seat no longer work together. One that was started with `--backup`, and gets a fresh beacon from its own seat, starts again in the other seat and remembers that. The one that does not have the show gives way. Giving each origin an identity of its own would have changed the chunks' numbers, and every reader of them.

At a folder's first start with `--backup`, `--reopen` now counts as old, since the command may be the other origin's.

A first version let only an origin with `--backup` change its seat. A tester then brought the repaired first origin back, and the replacement restarted while it was on air. Now the origin with less of the show gives way, if its link names two origins.
A third origin then changed seats twelve times a second. So a backup keeps its seat while it hears a first origin (TestAThirdOriginKeepsItsRole).

**Tests.** TestARepairedFirstOriginLeavesTheShowWithItsReplacement, TestAReplacementWithBackupTakesTheFirstOriginsRole and TestAReplacementsUsualReopenFlagUndoesNoEnd.

**Cost.** The replacement is ready twice, a moment apart, and drops an encoder that has connected in between. With `--stdin` it exits instead, and says to start it again.

**What stays.** A replacement that cannot reach the other origin keeps the backup's seat until they meet. If both act meanwhile, their chunks count as one origin's.
