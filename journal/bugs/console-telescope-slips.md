# The console removed the telescope on air with one click

**Found by** an outside test of the console in a browser.

**How it showed.** It also said "Added" of a name that was there already, lacked the address of a telescope from another console, and kept "This origin stands by" after a takeover.

**Cause.** It read the addresses only when it was unlocked, and never cleared a refusal.

**Fix.** It asks before it removes a connected telescope, names the duplicate, reads the addresses when the list grows, and clears those refusals at a takeover. A removed telescope's sender is listed as "Refused", and no longer as silent.

**Test.** TestTheConsoleAsksBeforeItRemovesATelescopeThatSends, TestARefusalToCutGoesWhenTheOriginTakesOver, TestASenderGoesOnRecordingWhenItsTelescopeIsRemoved.
