# An old disk believed peers that were off or cut off

**Found by** the project's own expected failures, and a reading of the journal.

**How it showed.** After a snapshot, a move back, or a restore with the clock set back, the origin called a short list current. A backup that knew no keeper let a revoked station in again.

**Cause.** Either the note or one peer was enough, and a checkpoint from the future made every peer old enough.

**Fix.** [Both are needed](../any-start-may-be-old.md), and such a checkpoint counts against the start. A disk that knew no keepers takes the other origin's word only if that knew three hosts.

**Test.** TestASnapshotBelievesNoKeepersThatWereCutOff, TestABackupThatWasCutOffBeforeAllKeepersIsNoWitnessForASnapshot, TestAnOriginThatMovesBackUnseenByItsKeepersConfirmsNoList, TestAClockThatWasSetBackMakesNoLaterKeeperAWitness and TestAnOldSnapshotFromBeforeTheUpgradeConfirmsNoList.

**Cost.** The operator must vouch after more kinds of restart, before mirrors can sync.
