# An origin whose upload is full leaves waiting seconds unarchived

**Found by** the simulator, in schedule 105.

**How it showed.** All the keepers were away for 6 s. Nine of those seconds still waited on the origin's disk 35 s later.

**Cause.** Orphans filled the origin's upload, and climbers took each slot that they left, so the archive had only its floor of 3%. Three copies of nine seconds need over twice that in 35 s.

**Fix.** The archive tells the tree when it is uploading waiting seconds. It then gets up to one slot's upload that no child has booked, even while children catch up.
The backlog now drains where it stood still, and eight seeds of schedule 105 have no violation.

**Cost.** Late children catch up more slowly meanwhile. On the schedule's own seed, admitted viewers lose 206 chunks in place of 202.

**What stays open.** The backlog drains slowly: six seconds still wait at the end of that run. The checker has always accepted a backlog that is draining.

**What did not work.**

- Uploading one second at a time, and not four, left eight. A fixed floor of 10% left none, but viewers lost 305 chunks in place of 217.
- Keeping that slot from joiners (bb3a2603) was a regression, which an outside test of the fix found. The joiner that it shut out was the third keeper, so each new second had to wait too, and the backlog grew without end.
- Keeping it only from climbers also left six, and in two runs of eight the last joiner was late.

**Tests.** TestRandomFaultSchedules no longer excuses schedule 105. TestSecondsThatWaitForKeepersKeepNoJoinerOut guards against the regression. TestAFullOriginArchivesWhatWaitsOnItsDisk is expected to fail.
