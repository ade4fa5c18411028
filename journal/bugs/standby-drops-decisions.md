# The console that stood by confirmed decisions, and dropped them

**Found by** an outside test of two origins.

**How it showed.** Titles, announcements, cuts and marks were answered with 204 and never reached viewers. Marks reached the archive alone.

**Cause.** The next copy from the acting origin overwrote them.

**Fix.** They are [merged](../merged-decisions.md). A cut is refused there, because only the acting origin knows whether it gets that feed. So is an
announcement while the other origin does not answer.

**Test.** TestEachOriginKeepsWhatWasDecidedWhileItWasAway.

**Cost.** A cut on that console now gives 400.
