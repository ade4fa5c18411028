# A quick restart beside a small backup made the show change hands four times

**Found by** an outside test of the tree.

**How it showed.** The first origin was restarted beside a backup with 5 places for 11 viewers. It took the show back to relieve the backup, was outranked 0.3 s later, and took it again. Every viewer lost 1 to 3 s.

**Cause.** It relieved after 1 s with a source, and the backup holds against a rival whose source is under 1.2 s old. It also lacked the chunks of its own downtime, which viewers were still waiting for.

**Fix.** An origin relieves the other only once it has had a source for 4 s, and so has the three chunks that it goes back by. Until then it relays the other's stream.

| It waits for | Changes of hands | Seconds that 11 viewers lost in three restarts |
| --- | --- | --- |
| 1.2 s | 2 | 34 |
| 4 s | 2 | 3 |
| 7 s | 2 | 7 |

**What stays open.** The backup's line cannot make up what all the viewers lack. In the simulator, with 3 places for 12 viewers, six restarts cost 82 chunks, and 115 before. TestARestartWithASmallBackupCostsNothing shows that.

**Test.** TestARestartedOriginRelaysUntilItHasTheChunksThatViewersLack.
