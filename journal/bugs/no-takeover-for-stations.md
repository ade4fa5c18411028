# The backup never took over for stations

**Found by** an outside test of two origins.

**How it showed.** With nobody watching and the keepers resting, `add` failed after the first origin had died.

**Cause.** Only peers in the tree counted as witnesses.

**Fix.** A keeper or station whose call the backup turns away is a witness that the backup's own line works.

**Test.** TestAStationIsWitnessEnoughWhenNobodyWatches.

**Cost.** None.
