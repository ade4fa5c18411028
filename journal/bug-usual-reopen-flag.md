# An unchanged --reopen undid a later end after a restore

**Found by** an outside test of the two origins.

**How it showed.** The command had had `--reopen` since a rehearsal. After the end, the origin was started from its key or an old copy, and every viewer was live again.

**Cause.** The flag counted as new whenever the data folder did not say that it had been used.

**Fix.** In a folder that is a copy or has only the key, the reopening is at first dated just after the folder's own last word, so any end that it has missed holds.
The origins' decisions now include whether the flag has been used. If it has not, or the other origin is silent for a minute, the reopening gets its true date.

The first fix ignored such a flag until the other origin confirmed it. That let one viewer of an ended rehearsal stop a show which was set up from the key with `--reopen`.

The second also doubted the flag in a sound folder that had missed an end. An outside test showed that a backup's old end then stopped the show, if it came within the minute or after a restart in it.
A restored folder then still forgot the reopening at such a restart, so `broadcast.json` now keeps its date until it is settled.

**Tests.** TestAUsualReopenFlagUndoesNoEndThatItsFolderHasMissed, and TestANewReopenFlagTakesBackAnEndThatWasMadeAtTheOtherOrigin for what must go on working.
TestABackupsOldEndDoesNotInterruptAReopenedShow and TestAReopeningOutlastsAnEarlyRestart cover the outside test's two finds.

**What stays open.** A restored folder still carries out a backup's old end that comes within the minute, and takes it back a moment later.
The cure is to hold the end back inside the merge until both origins agree. It has not been tried. TestABackupsOldEndDoesNotInterruptAShowReopenedInARestoredFolder shows the fault.

**Limit.** A single origin that is restored with its usual `--reopen` is just like one that is given it anew, and reopens.
