# An origin whose upload is full leaves waiting seconds unarchived

**Found by** the simulator, in schedule 105.

**How it showed.** All the keepers were away for 6 s. Nine of those seconds still waited on the origin's disk 35 s later.

**Cause.** Orphans filled the origin's upload, and climbers took each slot that they left, so the archive had only its floor of 3%. Three copies of nine seconds need over twice that in 35 s.

**Fix.** The archive tells the tree when it is uploading waiting seconds. The origin then offers joiners and climbers one slot fewer, and the archive gets as much of that slot as no child uses.
The rule that takes borrowed headroom back invites a child to move. Nobody is sent away, so an origin whose children have no other place still archives at the floor.

**Cost.** Schedule 105 was played on 24 seeds. Admitted viewers lost 3,693 chunks, where they had lost 3,331. In two runs the last viewer was back 0.1 s late, where one run had a late viewer before.
Seconds were left in one run, where they were in two. In that run the origin had upload to spare and the keepers were nearly full. It was not traced further.

**What did not work.** Uploading one second at a time, and not four, left eight. A fixed floor of 10% left none, but viewers lost 305 chunks in place of 217.

**Tests.** TestRandomFaultSchedules, which no longer excuses schedule 105, and TestSecondsThatWaitForKeepersComeBeforeAJoiner.
