# Viewers with no processor time to spare do not catch up

**Found by** the developers, when the lab ran more viewers than its cores could carry. This bug is open.

**How it showed.** The simulator can now give each datagram that arrives a processor time. There were 30 viewers, and the stream has about 200 datagrams a second.

| Datagrams that a viewer can read in a second | Lost with no fault | Lost if the origin is silent for 3 s | Median lag, with that fault |
| --- | --- | --- | --- |
| 333, and 278 | 0 | 0 | 1.1 s |
| 256 | 0 | 0.5% | 1.4 s |
| 244 | 1.6% | 6% | 4.2 s |
| 233 | 19% | 25% | 5.4 s |

Every viewer that was late said so. The console's count of them was sometimes too low.

**Cause.** Catching up takes more processor time than keeping up. A late viewer also cannot tell its own slowness from its parent's, so it looks for another place, which costs it and its neighbours more.

**Tried.** [Two pauses in that search](../takeover.md#a-takeover-on-saturated-cores), of which neither let the tree catch up. Nothing more was tried: a viewer would have to measure its own delay in reading, and then give up its children and skip ahead.

**Test.** TestViewersWithBusyProcessorsKeepUp, which is expected to fail.
