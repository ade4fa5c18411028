# With feeds 3 s or more apart, a takeover lost seconds

**Found by** an outside test of takeovers.

**How it showed.** Viewers lost all but 2 s of the difference when the origin with the later feed failed. If it failed just after a hand-back, the archive lost those seconds too.

**Cause.** The later origin dates its chunks back, so the other measured no difference while it stood by, and the allowance stopped at 2.5 s. And a run that has signed no chunk gave no place to go on from.

**Fix.** The standby notes how much further its own source had got when each chunk was signed, and shows that much more, up to 8 s. If the other run has only waited at the place after this origin's last chunk, it goes on there.

**Test.** TestViewersOfALaterFeedLoseNothingAtATakeover and TestAnOriginThatDiesBeforeItsFirstChunkCostsNoSecond.

**Cost.** The new origin sends up to 12 s at once. Viewers on narrow lines may still skip some of it.
