# A station waited 20 s for a keeper that had only restarted

**Found by** random fault schedule 101652, after introductions had changed its timing.

**How it showed.** Two files were not archived 34 s after the last fault, though enough keepers answered and had room. The station told the origin meanwhile that too few would take its shelves.

**Cause.** A sender passes a keeper over for 20 s after any failure, such as a connection that a restart has ended. It did so even if the shelf could not do without that keeper, and two such waits came in a row.

**Fix.** When a deposit has too few keepers, every such wait is cut to a tenth. The schedule's files are then archived after 21 s.

A first attempt shortened the wait only after a broken connection. That left one file late, since a restart also shows as an upload that the keeper has forgotten, or as a missing ack.

**Tests.** TestADepositThatNeedsAKeeperWhichFailedLatelyTriesItSoon, and TestAcksThatHaveGrownStaleArchiveNothing.

**Cost.** While there are too few keepers, one that keeps failing is tried every few seconds.
