# A keeper whose router filters by address counted as a host

**Found by** a review of the design. Two attempts had failed: [a spare port and then silence](../strangers-and-keepers.md), and [counting only proven keepers](../hosts-that-strangers-reach.md).

**How it showed.** Behind a kernel firewall that lets in only the addresses which a port has written to, a keeper was the third host of a file. With the origin and the other two off, no stranger could fetch it.

**Cause.** The keeper has written to every peer that could test it, so its test of reach passes.

**Fix.** A keeper that passes that test, and that no stranger has reached, tries its router with two spare ports. It needs no new call, and no stranger.

| Step | If the call gets in | If it does not |
| --- | --- | --- |
| A spare port writes to a peer, which calls back from a new port | Go on | Writing opens nothing, so the keeper's own port was opened for all. It counts. |
| A peer at another address, if there is one, calls that spare port | The router is a full cone. It counts. | Go on |
| The first peer calls a spare port which has written to nobody | Nothing filters. It counts. | It does not count. |

Behind such a router the keeper's record says `Filtered`. It then takes nothing, confirms nothing and is none of the copies, until a stranger reaches its own port. If no peer can tell, the last answer for that address stands, and a new address does not count.

The first attempt had four faults, which are avoided so:

- A failed call shows something only if the same peer then reaches the keeper's own port. So a peer whose own calls fail condemns nobody.
- The keeper stays open in its record, so fetchers find it and are introduced to it.
- It keeps silent towards nobody.
- A new keeper signs no record before the test has ended.

The mark is the record's third part written as false, which the fifth release reads as "not proven". An origin of that release gets no ack from such a keeper.

An outside test of this fix found a hole. With only the origin to call it, an upgraded keeper took its old record, which had no mark, for a test that it had passed, and counted for 10 minutes.
Without a second caller, only a pass in the same run now stands, and the router is tried again as soon as one appears. TestAKeeperWhoseRouterWasNeverTriedIsNotTrustedForLackOfASecondCaller shows that.

**What is left.** A firewall that opens all of a computer's ports to each address that any of them has written to looks like no firewall at all, to everybody but a stranger. Such a keeper counts, and is called unproven.
The simulator's routers are never of either kind, and its keepers skip the test.

**Tests.** TestAKeeperWhoseRouterFiltersByAddressCountsOnlyOnceAStrangerHasReachedIt and TestAKeeperWhoseNewRouterFiltersByAddressServesAndIsNoneOfTheCopies fail without the fix.
TestAFirstKeeperWithAForwardedPortCountsWithoutAStranger and TestAKeeperBehindAFullConeCounts guard the keepers that must count. All run real processes behind nftables.

**Cost.** Behind a router, an unproven keeper counts about 5 s later at each new address. A forwarded port behind a router that filters by address counts only once a new viewer, keeper or station has called it, and not in the 5 minutes after a restart, unless it was proven at that address before.
A first keeper behind a full cone counts only once there is a second, and one that is known by a NAT64's address only once it is proven.
Sixty open keepers that started together all counted after 8 s, and after 4 s without the fix.
