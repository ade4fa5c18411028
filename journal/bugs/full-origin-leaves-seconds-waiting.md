# An origin whose upload is full leaves waiting seconds unarchived

**Found by** the simulator, in schedule 105.

**How it showed.** All the keepers were away for 6 s. Nine of those seconds still waited on the origin's disk 35 s later.

**Cause.** Orphans filled the origin's upload, and climbers took each slot that they left, so the archive had only its floor of 3%. Three copies of nine seconds need over twice that in 35 s.

**Fix.** The archive tells the tree when it is uploading waiting seconds. It then gets up to one slot's upload that no child has booked, even while children catch up.
With one picture, schedule 105 now ends with nothing unarchived.

**Cost.** Late children catch up more slowly meanwhile. Admitted viewers lose 208 chunks in place of 202.
With both pictures, on six seeds, they lose 2,288, against 1,856 if the archive gives that upload back whenever the uplink is 95% used. That form leaves 84 seconds waiting, and the fix 58.

**What stayed open.** With both pictures the backlog drained slowly, and 7 to 13 seconds still waited at the end. The checker has always accepted a backlog that is draining, so only one of those six runs has a violation.

**Second cause.** The origin uploaded four seconds at a time, and each held its turn until three keepers had it. Keepers that relay have little upload to pass a second on, so the origin's line stood idle for up to 7 s at a stretch.

**Second fix.** A second gives up its turn once one keeper has it, and up to 16 are on their way. The origin also keeps one slot from joiners and climbers, but only while keepers get the new seconds from the tree. So it cannot shut out the keeper that it lacks.

| Schedule 105 with both pictures, on nine seeds | Seconds that wait at the end | Runs with `left-unarchived` |
| --- | --- | --- |
| Before | 84 | 4 |
| With 16 on their way | 61 | 1 |
| The same, with two first copies at a time in place of four | 73 | 0 |
| With 16, and the slot kept from climbers | 42 | 1 |
| **With 16, and the slot kept from joiners too** | **29** | **0** |

With three keepers of 10 Mbps that come 40 s late, the backlog takes 16 s in place of 29 s.

That form made an origin of 6 Mbps give the archive all that its two children left. They then stayed late, and its tree could not grow for 10 s (`recovery/random-3756`).
So an origin with only two slots gives waiting seconds nothing extra, as TestWaitingSecondsLeaveASmallOriginItsUploadForCatchingUp shows.

**Its cost.** While a backlog lasts, the origin has one place fewer for joiners. The uploads hold up to 16 chunks in memory.

**What is still open.** No viewer is sent away for the archive. So in six of those nine runs, 1 to 10 seconds still wait 35 s after the faults.

**What did not work at first.**

- Uploading one second at a time, and not four, left eight. A fixed floor of 10% left none, but viewers lost 305 chunks in place of 217.
- Keeping that slot from joiners (bb3a2603) was a regression, which an outside test of the fix found. The joiner that it shut out was the third keeper, so each new second had to wait too, and the backlog grew without end.
- Keeping it only from climbers, or also from joiners while room is not short, left as many with both pictures.
- A floor of 10% only while seconds wait left 32 in those six runs. But it takes upload that children have booked, for as long as a backlog lasts.

**Tests.** TestRandomFaultSchedules no longer excuses schedule 105. TestSecondsThatWaitForKeepersKeepNoJoinerOut guards against the regression. TestWaitingSecondsDoNotQueueBehindKeepersThatPassThemOn and TestSecondsThatWaitComeBeforeJoinersOnceTheArchiveKeepsUp show the second fix. With one picture, none of 100 seeds leaves a backlog, so TestAFullOriginArchivesWhatWaitsOnItsDisk is now an assertion. TestAFullOriginWithBothPicturesArchivesWhatWaitsOnItsDisk is expected to fail.
