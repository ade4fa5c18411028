# A restart soon after `--reopen` put the show since then in doubt

**Found by** the developer of [an earlier fix](reopened-minute-in-doubt.md), and then shown by a test.

**How it showed.** An origin on a copy was started with `--reopen`, and restarted before keepers had brought the end. It then named the chunks of its first process as perhaps off air.

**Cause.** Only the process that had the flag knew that all its chunks came after that break.

**Fix.** Each clock in `broadcast.json` now notes the start with `--reopen` that came before it, and a later process inherits that.

**Test.** TestARestartSoonAfterAStartThatReopensNamesNothingSinceAsOffAir. TestAReopeningOutlastsAnEarlyRestart already showed that such a restart undoes nothing. **Cost.** One more field.
