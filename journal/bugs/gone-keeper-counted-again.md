# The console counted a keeper again that had gone

**Found by** the check from outside, under faults.

**How it showed.** For some seconds, the console showed six keepers where five ran.

**Cause.** We found two causes by reading, and did not trace that run. The roll call took a keeper for up until its first call had failed, which takes up to 6 s.
Late gossip, as after a split, can bring a keeper back into the roster up to 36 s after it has gone. Also, the count took the silent keepers of the last survey from those that were present now.

**Fix.** Once the roll call has been through all keepers, a further one counts only if it answers, or somebody has heard from it within 8 s. The count comes from one view of the roster.

**Test.** TestLateGossipDoesNotBringBackAKeeperThatHasGone

**Cost.** After a split, a running keeper may be called silent until its turn comes. That is a second for up to 16 keepers, and about half a minute for 128.
