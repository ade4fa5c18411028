# An origin whose upload is full leaves waiting seconds unarchived

**Found by** the simulator, in schedule 105.

**How it showed.** All the keepers were away for 6 s. Nine of those seconds still waited on the origin's disk 35 s later.

**Cause.** Orphans filled the origin's upload, and climbers took each slot that they left, so the archive had only its floor of 3%. Three copies of nine seconds need over twice that in 35 s.

**Fix.** The archive tells the tree when it is uploading waiting seconds. It then gets up to one slot's upload that no child has booked, even while children catch up.
With one picture, schedule 105 now ends with nothing unarchived.

**Cost.** Late children catch up more slowly meanwhile. Admitted viewers lose 208 chunks in place of 202.
With both pictures, on six seeds, they lose 2,288, against 1,856 if the archive gives that upload back whenever the uplink is 95% used. That form leaves 84 seconds waiting, and the fix 58.

**What stays open.** With both pictures the backlog drains slowly, and 7 to 13 seconds still wait at the end. The checker has always accepted a backlog that is draining, so only one of those six runs has a violation.

**What did not work.**

- Uploading one second at a time, and not four, left eight. A fixed floor of 10% left none, but viewers lost 305 chunks in place of 217.
- Keeping that slot from joiners (bb3a2603) was a regression, which an outside test of the fix found. The joiner that it shut out was the third keeper, so each new second had to wait too, and the backlog grew without end.
- Keeping it only from climbers, or also from joiners while room is not short, left as many with both pictures.
- A floor of 10% only while seconds wait left 32 in those six runs. But it takes upload that children have booked, for as long as a backlog lasts.

**Tests.** TestRandomFaultSchedules no longer excuses schedule 105. TestSecondsThatWaitForKeepersKeepNoJoinerOut guards against the regression. TestAFullOriginArchivesWhatWaitsOnItsDisk is expected to fail.
