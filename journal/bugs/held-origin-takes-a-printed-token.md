# An origin that held its secrets took a replaced token that it had once printed

**Found by** an outside test of restoring. A printed token leaked and was replaced. A snapshot, or a backup that had been off, then took it while it said that it held its secrets. With it, anybody could release the other secrets and end the show.

**Cause.** The guard admitted every printed token on the disk during a hold.

**Fix.** During a hold, only the tokens that were printed in that hold work. Those of its earlier starts are known by the note in the temporary folder, and not by the data folder, since a snapshot from the time of a hold has them too.
A hold after a leap of the clock prints a new token, where it used to go on with the one in memory. See [the gate](../one-gate-for-secrets.md).

**Tests.** TestATokenFromAnEarlierHoldWaitsLikeTheSharedOne and TestASnapshotFromTheTimeOfAHoldBringsBackNoPrintedToken.

**Cost.** After a reboot during a hold, the operator needs the newest printed token.
