# Viewers forgot a backup that their link lacked

**Found by** an outside test of two origins.

**How it showed.** After a 10 s outage of the backup, viewers asked only the dead first origin, for good.

**Cause.** Looking the link's names up again replaced the address that bulletins had given.

**Fix.** The last four addresses from bulletins are kept beside the link's.

**Test.** TestAViewerKeepsTheBackupsAddressWhenItLooksTheLinkUpAgain.

**Cost.** None.
