# An old end ended the running show

**Found by** an outside test of two origins.

**How it showed.** The end came from a backup that had missed the reopening, from an old disk, or from one returning viewer after a takeover. A
reopening could also be answered with 204 and then undone.

**Cause.** An origin whose disk said "ended" never listened to viewers. One that took over forgot that it had seen the show go on. The reopening was
dated before the disk was written, and an end learnt meanwhile had no date.

**Fix.** The end is [a decision](../merged-decisions.md#the-end), and one piece of logic weighs viewers' proofs against it in either role.

**Test.** TestAnOldEndOnADiskGivesWayToViewersWhoSawTheShowGoOn, TestABackupThatMissedTheReopeningGoesOnWithTheShow,
TestAnOriginThatStandsByCannotUndoAReopening, TestAnEndThatAnIsolatedOriginRepeatsDoesNotEndTheShow.

**Cost.** An end now takes effect before it is on the disk. The control still answers only afterwards.
