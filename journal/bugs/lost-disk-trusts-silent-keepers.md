# After a lost disk, `close` took the silence of cut-off keepers for evidence

**Found by** a tester of [an earlier fix](debts-that-no-keeper-heard.md).

**How it showed.** The origin heard a sender while its keepers were on but cut off, and then lost its disk. `close` exited with 0 while that sender held 26 s. A snapshot, or a backup's lost disk, did the same even with the keepers off.

**Cause.** A keeper that had stayed on was taken to answer for the lost run. It cannot tell a split from that run's end.

**Fix.** Whenever an origin's disk is known to be lost or old, a debt stands for all whom it may have forgotten. The origin knows that from an empty or copied folder, from its boot note, or from a run that keepers know and the disk lacks. The other origin knows it of a backup.
Only the operator ends that debt. `vouch --delivered` does so without giving up a known debt or counting a loss, so `--give-up` keeps its meaning.

A tester found that a new backup which restarted before it had read the keepers counted as a lost disk. It now takes that debt back (TestANewBackupThatRestartsBeforeItHasReadTheKeepersHasForgottenNobody).

**Not chosen.** The Archive card's state could be `owed` after every such start. Scripts wait for `safe` after a restore, so that state still depends on whether a peer stayed on. The card lists the debt in either case, and is not green.

**Tests.** TestASenderOfWhichOnlyCutOffKeepersHaveNotHeardKeepsTheArchiveOpenAfterALostDisk, TestASenderThatASnapshotLacksKeepsTheArchiveOpen and TestASenderThatOnlyTheBackupsLostDiskKnewKeepsTheArchiveOpen.

**Cost.** One more command before `close` after a restore or a move. A rollback that [looks like a restart](../what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart) is still not noticed.
