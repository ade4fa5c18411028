# A viewer that ran in short turns missed its parent's death

**Found by** an outside test of the tree at its limits.

**How it showed.** A viewer with a tenth of a core played on time. When its parent was killed, it stood still for 7.8 s and lost 3 or 4 seconds.

**Cause.** After a stall a node blames nobody for 25 ms, so that it can read its socket first. Each stall began that wait anew, and this viewer never ran for so long. Only the connection's timeout ended it.
The same wait kept it from telling a backup origin of a stall, and from forgetting a neighbour in its building.

**Fix.** `Rounds.ReadUpTo` gives the time as of which a node may judge. For one that is stalled again during that wait, it is the start of its last turn. All three use it.

**Tests.** TestAViewerThatKeepsPausingLeavesAParentThatFails and TestANodeBlamesPeersOnlyAsOfWhatItHasRead

**Cost.** None was found.

**What failed.** The first version took the stall that it had just noted for a second one, and so judged at once after any pause. The simulator's test passed with that. A comparison with the old build showed it, since 9 of 40 random schedules no longer played alike.
