# An origin beyond a split gave too low a count of archived items as whole

**Found by** the simulator (`--backup` 6100045, 6100050 and 6100123).

**How it showed.** The console had 7 items where 19 were archived, with no "at least".

**Cause.** The count was called whole once the origin had caught up with any one peer. The other origin may archive beyond a split, and the first keeper to answer a lost disk may lack entries.

**Fix.** `/status` has `at_least` while the origin recovers, or hears neither the other origin nor all but two keepers. The console goes by that.

**Test.** TestAnOriginBeyondASplitGivesItsCountsAsALowerBound. With the flag taken for "unknown", none of the three schedules shows a wrong number. The simulator's checker does not read the flag, since it would call such a reading missing.

**Cost.** "At least" stands for as long as the backup and three keepers are off.
