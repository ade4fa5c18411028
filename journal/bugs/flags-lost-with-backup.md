# New flags never took effect while a backup ran

**Found by** an outside test of two origins.

**How it showed.** The first origin was restarted with new values of `--stream`, `--title` and `--starts`, and the old ones came back.

**Cause.** It stood by at its start, and copied the backup's values over its own.

**Fix.** A flag's new value is [a decision](../merged-decisions.md).

**Test.** TestOnlyAFlagWithANewValueIsADecision, TestEachOriginKeepsWhatWasDecidedWhileItWasAway.

**Cost.** None.
