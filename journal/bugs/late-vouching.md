# A click on "vouch" or "Keep the old stream key" took effect however long it had waited

**Found by** a developer who tested each control at a frozen origin.

**How it showed.** The origin woke and released its secrets, on a word that may have been true only before the freeze.

**Cause.** Those two controls and `forget-servers` lacked the check for late calls, which the manual promises for all.

**Fix.** They have it now.

**Tests.** TestEachControlDoesNothingIfItWaitedAtAFrozenOrigin. TestEachControlRefusesAConsoleThatHasNotSeenTheLastDecision and TestADoubleClickOnAButtonCountsOnce were added with it, and found nothing. **Cost.** None.
