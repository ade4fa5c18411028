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

**The last gap.** A restored folder still carried out a backup's old end that came within the minute, and took it back a moment later, which cost a second.
The node now keeps such an end aside until it has all of the other origin's decisions, and then either carries it out or takes it back in one step. Sending the flag's use with every page of decisions would have been simpler, but the longest announcement would then not fit.
An end that does hold comes up to a few beacons later. TestABackupsOldEndDoesNotInterruptAShowReopenedInARestoredFolder and TestAnOldEndIsCarriedOutOnlyIfTheWishToReopenIsOlder show it.

**Limit.** A single origin that is restored with its usual `--reopen` is just like one that is given it anew, and reopens.
