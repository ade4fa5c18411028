# The console miscounted what the other origin had and had not archived

**Found by** the simulator's random schedules (the excess), and by a reader of the code (the rest). Tests reproduced each.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 10 items counted as archived, when 8 were | An entry of the other origin counted as soon as it was copied, though it might be on no keeper. | It counts once that origin's checkpoint covers it and its report does not call it unannounced. If that origin is silent, three holders must vouch. |
| "Safe", with 20 chunks waiting at an origin that was off | The last report was only in memory. | It is kept in `other-origin`. |
| "Safe", after those chunks had gone with that origin's disk | The next report replaced the last. | Reports name the chunks in ranges. Those that a lost disk takes with it count as lost on both consoles, unless the catalogue has them. |
| `knows_archive` was true for a restarted backup that lacked a revocation | It compared only whether each was recovering. | The one that stands by must have read the other's present run. |

The search for chunks that were archived unheard also held a lock that `/status` needs while it read the disk. It now holds none, and reads each entry once.

**Tests.** TestChunksThatWaitAtTheOtherOriginAreNotForgotten, TestChunksThatTheOtherOriginArchivedUnheardDoNotWait and TestABackupThatWasAwayIsNotReadyUntilItHasReadTheOther.
Too many archived now fails any random schedule.

**Cost.** The console that stands by counts an item up to 3 s later.
