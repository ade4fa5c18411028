# A replay stayed short for minutes after a drop

**Found by** an outside test of the whole system under faults.

**How it showed.** A viewer asked for the replay while its line was down for 8 s. For 40 to 50 s afterwards the replay ended where the line had returned, and said that it was whole.

**Cause.** A list was kept for five times as long as its search had taken, also if that time was spent waiting.

**Fix.** While an origin is archiving, only the time that the list's length explains counts. That is the best pace of any search so far, and at most 10 ms for a chunk.

**Test.** TestTheReplayGrowsAgainSoonAfterADrop, TestAListIsNotKeptLongerBecauseItsSearchWaitedForALine

**Cost.** A viewer whose line has become slower searches more often during the show.

**Failed attempt.** Applying that rule with the origin off too failed TestAReplayFetchesASlowListOfChunksOnce. Every search can be slow then, and the list does not grow.
