# Seconds that a backup had left on two keepers were never archived

**Found by** an outside check of the record against the promises.

**How it showed.** A backup with a full disk put 17 played seconds on two keepers, and was restarted. The console called them lost, while both keepers had them.

**Cause.** Only the origin that acts asks keepers for such chunks, and it asked only when it began to act.

**Fix.** It asks again when the other origin restarts or falls silent with seconds waiting, or reports a loss.

**Test.** TestSecondsThatABackupLeftOnTwoKeepersAreArchivedAfterItsRestart.

**Cost.** None.
