# A keeper that was open in both address families was called in only one

**Found by** an outside test of the core.

**How it showed.** The origin was up, and five keepers were open over IPv4 and IPv6. A sixth with only IPv6 could never retire, and said that too few others had room.
A station with only IPv6 could add nothing, and `verify` there called a file unavailable that `get` fetched. No fault was needed.

**Cause.** A keeper is known by one address, usually its IPv4 one, and every call went there. [Bridges](archive-in-one-address-family.md) pass on only fetches.

**Fix.** The record's [other address](one-home-in-two-families.md) now has a port, if a stranger reached the keeper there. The one place that dials turns to it
when the system has no route to the first address and has one to the other. Keepers take it from their roster, and clients from the replies to `Locate`. The handshake checks the key as ever.

Hosts are still counted by the first address, though the keeper may have answered at the other. So that this cannot raise a count, two keepers are now one host
if both are open at other addresses in one network. An origin never turns to the other address, and neither does a test of reach.

A keeper with no route in the other family no longer waits for a call there before it announces itself. One whose peers were all too busy to test that family asks again after 30 s, not 10 minutes.

A separate check of this fix found that a rehearsal on one LAN with IPv6 then archived nothing, since all its keepers are open in one /64. So the other address now joins no keeper that is known by a private one.

| Option that was not built | Verdict |
| --- | --- |
| Dial both addresses, and take the first to answer | Peers with both families would change too. A test of reach could go over either family, so a keeper's address would flap, and a false first address would go unnoticed. |
| Put both of a keeper's addresses in links | A link has no keys, and a client compares two keepers' lists by their addresses. One keeper could then be its own witness. |

**Cost.** Two keepers with IPv4 addresses of their own now count as one host if both are open in one IPv6 /64, as some providers' servers are. With one family nothing changes.

**What is left.** Two known issues: a link names a keeper by one address, and `add`, `verify` and `--retire` use no bridge.
A client whose first dial has had no answer for 0.5 s now dials the other address too, since a route may carry nothing. The table's objection holds only for keepers and origins, which do not.

**Tests.** TestAKeeperWithOnlyIPv6RetiresAmongKeepersWithBothFamilies, TestAStationWithOnlyIPv6AddsToKeepersWithBothFamilies and TestOneKeepersIPv6AddressLeadsToAllWithoutTheOrigin
run real processes, and fail without the fix. TestTheOtherAddressIsDialledOnlyForWantOfARoute covers the limits.
TestAStationAddsToKeepersOfAnotherAddressFamily is expected to fail, and [`verify` has been mended since](verify-across-families.md).
