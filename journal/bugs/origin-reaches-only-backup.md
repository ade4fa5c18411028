# A first origin that reached only the backup kept the show

**Found by** an outside test of two origins.

**How it showed.** Nobody played, and both consoles said "ready".

**Cause.** Its beacons overruled every witness.

**Fix.** Beacons [count the peers that reach their sender](../who-acts.md). The backup takes over if viewers reach it instead, and the show goes back
only when they answer the first origin's calls.

**Test.** TestAnOriginThatReachesOnlyTheOtherStandsByUntilViewersReachIt.

**Cost.** Before a hand-back, each viewer at the top sends each origin two small datagrams a second.
