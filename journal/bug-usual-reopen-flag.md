# An unchanged --reopen undid a later end after a restore

**Found by** an outside test of the two origins.

**How it showed.** The command had had `--reopen` since a rehearsal. After the end, the origin was started from its key or an old copy, and every viewer was live again.

**Cause.** The flag counted as new whenever the data folder did not say that it had been used.

**Fix.** It acts at once only in a folder that knows of the end and is no copy. Otherwise the origin first merges its decisions with the other's, which now include whether the flag has been used.

**Tests.** TestAUsualReopenFlagUndoesNoEndThatItsFolderHasMissed, and TestANewReopenFlagTakesBackAnEndThatWasMadeAtTheOtherOrigin for what must go on working.

**Cost.** A single origin that is restored and given a new `--reopen` in one step stays ended until the console reopens it.
