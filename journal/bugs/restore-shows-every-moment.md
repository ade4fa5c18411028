# After a restore, every moment of the archive was on viewers' screens

**Found by** an outside test of the operator's tools.

**How it showed.** Sixteen moments from `umbra archive mark` displaced both marked contacts, and the console refused a third.

**Cause.** The log of an early release has no markers, so an origin with only its key took every moment for one, whichever release had written the log.

**Fix.** It does so only if the log lacks the rate, which has been logged for as long as markers have.

**Test.** TestAMomentBecomesAMarkerOnlyIfTheLogIsTooOldToHaveMarkers.
