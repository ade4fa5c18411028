# Waiting seconds are held up by keepers that have changed address

This bug is open.

**Found by** the random fault schedules at 3b377cd. Seed 390 left 15 seconds unarchived, 37 s after the last fault, though three hosts had room.

**The trace.** All five keepers restart between 13 s and 25 s, and seconds pile up in the origin's spool. At 23 s the origin starts four
uploads, for the seconds 14 to 17, which is as many as it runs at once. Some of their targets change address at 31 s. None of the four has ended at 70 s.

| Time | What the four uploads do |
|---|---|
| 24 to 30 s | They begin at three keepers. Two of the pieces take 6 s to reach the first. |
| 30 to 40 s | The other keepers are told to pull the piece. Each pull fails after 10 s. |
| 40 to 66 s | Replacements are told to pull from holders that no longer answer at their address. Each pull fails after 5 s. |

**The cause.** An upload drops a keeper only when a call to it fails, and it makes no more calls to one that has the shelf. So such a keeper stays
a source. Every new target must fail twice on every such source before the origin sends the piece itself, and each upload learns this by itself.
The limit of 15 s on one pull does not help, since each failure is quicker than that. Four such uploads hold up the whole spool.
Live seconds are archived meanwhile, and the waiting ones stay on the origin's disk.

**Tried:** a target gives a source up after one failed pull of 4 s or more. Seed 390 then passes at 3b377cd, but only because its backlog has begun to move:
11 items are still unarchived at the end. It was not kept.

**No fix was made.** An upload should stop using a source for all targets once a pull from it has timed out, and should ask whether that source still answers.
That changes the timing of every seeded test, and there was no time to run them. At 5482514 seed 390 passes, but its slowest seconds still take 46 s.

**The test** is `TestWaitingSecondsAreArchivedSoonAfterKeepersReturn` in `lab/sim`, an expected failure. It plays that schedule without its lying keepers,
on one seed after another, until a second from before the calm is unarchived at the end. It shows the symptom. The run that it finds was not traced.

**A wrong guess** was that the origin stops archiving, since seed 1752 archives nothing after second 11. There, two of the four keepers discard what they
acknowledge, fail audits at 23 s and 30 s, and do not count for a day. Two hosts are left, so it is right that nothing is archived.
The simulator's check counts the room of those two keepers. It was not changed.
