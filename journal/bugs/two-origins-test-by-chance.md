# The test of two origins on one key passed only by chance

**Found by** a run of CI, and then 2 of 15 runs by hand.

**How it showed.** TestTwoOriginsOnOneKey reported that no viewer had played from both origins, so that it had tested nothing. No promise was broken.

**Cause.** Its schedule strikes the origin that acts three times, and each time the other is frozen or cut off within 0.5 s. Viewers used to cross anyway, because a restarted origin displaced a healthy one. Since that was mended, they crossed only if a takeover won a race of a few milliseconds.

**Fix.** The test keeps its storm, seed and rules. After the storm it kills each origin in turn, and wants all viewers to play again within 15 s. So they must cross.

**Test.** TestTwoOriginsOnOneKey.

**Cost.** The test takes 8 s longer.
