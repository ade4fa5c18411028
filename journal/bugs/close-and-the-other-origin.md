# `close` forgot a silent origin, or waited for a dead one for ever

**Found by** an outside test of the operator's tools.

**How it showed.** A backup had carried the show without keepers, and was off. `close` exited with 0, and 9 of 15 played seconds were shut out. When seconds were known to wait at a dead origin, nothing could close the archive.

**Cause.** The other origin's last report was taken for the present, and could not be given up.

**Fix.** It [must answer during the closing](../who-still-owes.md). `--give-up` does without it, and counts its seconds as lost.

**Test.** TestTheOtherOriginMustSayThatNothingWaitsThere and TestTheSecondsOfADeadOriginCanBeGivenUpAndAreCountedAsLost.

**Cost.** With the backup off, `close` needs `--last-origin`.
