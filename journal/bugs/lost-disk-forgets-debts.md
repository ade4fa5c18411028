# An origin that had lost its disk closed the archive under a sender

**Found by** an outside test of the closing.

**How it showed.** A sender that was off held 26 s of the show. The origin was restored from its key, and `close` exited with 0.

**Cause.** The list of debts was only on the origins' disks. A snapshot forgot it in the same way.

**Fix.** Each checkpoint [carries the debts](../who-still-owes.md), and an origin merges those of all other runs into its list.

**Test.** TestASenderKeepsTheArchiveOpenAfterTheOriginHasLostItsDisk, TestANoteHasASettledDebtOnlyWhileAnotherNoteLeavesItOpen and TestANoteSaysThatItLacksSomeDebts.

**Cost.** A checkpoint grows by about 45 bytes for each sender and each running `add`. One that finished just before the disk was lost must be run again, or given up.

**What stays open.** A debt that reached no keeper is lost with the disk, and nothing then tells it from a sender that never connected. Refusing every closing after a lost disk would only make `--give-up` a habit, and count a loss that nobody had.
TestASenderOfWhichNoKeeperHasHeardKeepsTheArchiveOpenAfterALostDisk is an expected failure.
