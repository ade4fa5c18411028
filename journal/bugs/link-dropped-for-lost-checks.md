# A working link to Firefox was dropped after three lost ICE checks

**Found by** an outside test against the standards.

**How it showed.** No chunk came for 3 s, until the page had connected again.

**Cause.** Only ICE checks counted as signs of life, and Firefox sends one every 5 s.

**Fix.** Every datagram that the link has opened counts too.

**Test.** TestALinkThatCarriesDatagramsOutlastsLostChecks.
