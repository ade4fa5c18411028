# A sender whose tapes were deleted on its own advice could not settle its debt

**Found by** an outside test of the operator's tools.

**How it showed.** With one origin gone for good, the sender said to delete `tapes`. After that, `send --rtmp off` refused the folder as one that had never been used. So `close` needed `--give-up`, and counted a loss that was none.

**Cause.** The guard against a wrong `--data` looked only for `tapes`.

**Fix.** A folder with a sender's id counts as used too. The advice says to run the sender again.

**Test.** TestASenderWhoseTapesWereDeletedSaysThatItHoldsNothing, which failed without the fix.

**Cost.** None.
