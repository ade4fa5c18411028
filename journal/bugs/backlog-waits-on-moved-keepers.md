# Waiting seconds are held up by keepers that have changed address

This bug is narrowed, and still open.

**Found by** the random fault schedules at 3b377cd. Seed 390 left 15 seconds unarchived, 37 s after the last fault, though three hosts had room.

**The trace.** All five keepers restart between 13 s and 25 s, and seconds pile up in the origin's spool. At 23 s the origin starts four
uploads, for the seconds 14 to 17, which is as many as it runs at once. Some of their targets change address at 31 s. None of the four has ended at 70 s.

| Time | What the four uploads do |
|---|---|
| 24 to 30 s | They begin at three keepers. Two of the pieces take 6 s to reach the first. |
| 30 to 40 s | The other keepers are told to pull the piece. Each pull fails after 10 s. |
| 40 to 66 s | Replacements are told to pull from holders that no longer answer at their address. Each pull fails after 5 s. |

**The cause.** An upload drops a keeper only when a call to it fails, and it makes no more calls to one that has the shelf. So such a keeper stayed
a source. Every new target had to fail twice on every such source before the origin sent the piece itself.
A target that has moved also holds its upload for 10 to 20 s, until its connection times out. Four such uploads hold up the whole spool, while the origin sends nothing.

**Tried:** a target gives a source up after one failed pull of 4 s or more. Seed 390 then passes at 3b377cd, but only because its backlog has begun to move:
11 items are still unarchived at the end. It was not kept.

**What was fixed.** The origin [pushes a piece beside a pull](slow-path-holds-add.md) that is late, or whose source has just failed one. So a source that has gone holds nothing up.
A target that has moved still does, and 3 of 80 seeds of this schedule still leave seconds unarchived.

**Tried for the rest.** While under two pieces were being sent, the origin began one more waiting chunk each second, up to twelve at once. None of the 80 seeds then left a second.
It was left out because random schedule 87 then failed with `not-back-in-time`, and there was no time to mend that. There an origin of 6 Mbps is throttled for 10 s, and a joiner waits for 17 s more while the tree catches up.
In 40 seeds that schedule failed twice without either change and three times with both, so the change is probably not the cause.

**The tests.** TestHoldersThatHaveGoneDoNotHoldAReplacementUp took 20 s without the fix. TestWaitingSecondsAreArchivedSoonAfterKeepersReturn in `lab/sim` is an expected failure.
It plays the schedule without its lying keepers, on one seed after another, until a second from before the calm is unarchived at the end.
At 9a098385 none of 200 seeds left one 37 s after the last fault, though the cause was not mended. After 31 s, 2 of 25 did. The known issue speaks of half a minute, so the test now ends there.

**A wrong guess** was that the origin stops archiving, since seed 1752 archives nothing after second 11. There, two of the four keepers discard what they
acknowledge, fail audits at 23 s and 30 s, and do not count for a day. Two hosts are left, so it is right that nothing is archived.
The simulator's check counts the room of those two keepers. It was not changed.

**Four later schedules** left items unarchived after overlapping faults. We played each on 24 seeds, and timed every call of the uploads in one failing run. Neither run stands still, and both have a known cause.

| Schedule | Seeds that fail | Cause |
| --- | --- | --- |
| 480033 | 12 | [The origin's upload is full](full-origin-leaves-seconds-waiting.md), at 19.7 of 20 Mbps. Two jobs of `add` there share the rest with the waiting seconds, so one piece takes up to 41 s. |
| 470179 with a backup | 13 | [The paths are long, and lose 2% of packets](slow-path-holds-add.md). Pieces take up to 14 s, and the station has sent 21.8 of 22.3 MB at the end. |
| 480144, and 910038 with a backup | 0 | |
