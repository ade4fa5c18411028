# An origin believed keepers that had missed a run on another computer

**Found by** a review of what each kind of start believes. Five tests were expected to fail for it.

**How it showed.** An origin moved back to its first computer, or started from a snapshot from before an upgrade, or had its clock set back. It called a list current that lacked later files, so `rclone sync` deleted them. The snapshot, or a frozen origin, also let a revoked station in.

**Cause.** A keeper that had stayed on, or an upgrade, answered for a break of any length. The wall clock alone measured it, and a pause did not count as one.

**Fix.** [A computer answers only for a break of under 30 s](../only-a-brief-break.md), by either of two clocks.

**Tests.** TestAnOriginThatMovesBackBelievesNoKeepersThatWereCutOff, TestAnOldSnapshotFromBeforeTheUpgradeConfirmsNoList, TestASnapshotFromBeforeTheUpgradeUndoesNoRevocation, TestAClockThatHidesPartOfABreakMakesNoLaterKeeperAWitness and TestASnapshotWithTheComputersMemoryUndoesNoRevocation.

**Cost.** After a longer break with no backup, the operator must vouch before mirrors sync, or before publishing or closing.
