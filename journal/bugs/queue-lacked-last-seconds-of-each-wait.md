# The console's queue was far too short when the link's servers failed

**Found by** the simulator's checker of figures.

**How it showed.** In `link-servers-lost`, 3 of 267 readings were wrong. The origin showed 468 when at least 661 waited.

**Cause.** Counts had been thought to die with the servers, which was wrong. A trace showed that half of the queue did not know the time yet. Such a joiner tells the origin of its wait every 2 s. When it learnt the time, the seconds since its last message were never told.

**Fix.** It then sends the seconds of its wait as batches under its waiter's ID, which the receiver counts once for each second. A first attempt added only the untold seconds to its ordinary count, with a margin against counting twice. That left 2 wrong readings.

**Test.** TestAWaitersLastSecondsAreCounted. Seeds 1 and 2 of the scenario have no violation. TestTheQueueIsCountedWhenTheLinksServersFail plays ten, of which the others were not run.

**Cost.** A few small datagrams from each such joiner. On seed 1, the origin's peak of control traffic is 12.4 Mbps.
