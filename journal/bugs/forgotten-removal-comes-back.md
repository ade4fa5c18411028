# An origin that missed over 200 removals brought the earliest back

**Found by** a reading of the code that merges decisions.

**How it showed.** A telescope was removed while one origin was away, and 200 more after it. When that origin returned, the telescope could send again.

**Cause.** Only the latest 200 removals of a kind were kept, so nothing outranked the old value.

**Fix.** No removal is forgotten. The bound is now where the operator can be told of it: the console refuses the 2,001st different name of a marker or of a telescope.

**Not chosen.** Voiding all values older than the last forgotten removal would lose a telescope that was added on the other side of a split.

**Cost.** The file of decisions can grow to some hundreds of kB, so a record may now have 4 MiB. Two origins exchange 2,000 removals in about 8 s, the latest decisions first.

**Tests.** TestAnOriginThatMissedManyRemovalsBringsNoneBack, TestOnlyNewNamesAreRefusedAtTheLimit and TestAllTheRemovalsOutlastARestart.
