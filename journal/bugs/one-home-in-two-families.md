# Two keepers of one home counted as two hosts

**Found by** an outside test of the core.

**How it showed.** The link had both kinds of address. One keeper of a home had the router's IPv4 port, and a second was open only over IPv6. With one more keeper elsewhere,
`add` exited with 0 and the console said "safe", though the copies were in two places. That breaks promise 3, and needs no fault.

**Cause.** A keeper's record had one address, and hosts were compared by it. An IPv4 address never equals an IPv6 network.

**Fix.** After its test of reach, a keeper asks a peer of the other family where it is seen, and its first record already has that address too. `SameHost` compares it with the address that another keeper is known by.
Placement, repair, deletion, the origin's count of acks and `verify` all go through that function. The address is the keeper's own word, like its machine, so it can only make hosts fewer.

Two keepers that are known by the same kind of address are compared as before. Comparing their other addresses too was ruled out: homes with their own IPv6 networks often share their provider's IPv4 address, and would have stopped counting.

A record without the address has the bytes that it always had, so saved rosters open unchanged.

**What that left.** Nothing can tell that a keeper with only IPv4 and one with only IPv6 are in one home.
A trial assumed the worst: `Distinct` counted only the larger of those two groups. TestAHomeWithAKeeperInEachAddressFamilyIsOneHost then saw two hosts, and three tests of address families on real processes still passed. Reading its callers showed why it could not stay:

- Searches and a restored origin use the same count to decide that too few hosts are silent to hide a file. They need the highest possible count, since earlier files may rest on just such a trio. With the lowest, a short list would be called whole.
- An upload chooses its keepers pair by pair, with `SameHost`. It would go on choosing trios that the origin refuses.

A cure needs a lowest and a highest count, a choice between them at each of about 40 callers, and uploads that choose by the lowest. Two homes with only IPv4 and one with only IPv6 could then archive nothing.

**The second fix** is that cure. `Distinct` is the highest count, and `Apart` the lowest: it leaves out the smaller of the two groups with one family.
Acks, uploads, repair, deletion, the console and `verify` use `Apart`. Searches, restored origins and the rules for decisions keep `Distinct`, on both the side that tells and the side that asks.
An upload whose three holders are not known to be apart adds a fourth or a fifth, and its entry names the three that are. Private and loopback addresses are left as they were, since there each computer is a host.
TestAHomeWithAKeeperInEachAddressFamilyIsOneHost, and TestAKeeperWithOnlyIPv4AndOneWithOnlyIPv6AreNotTakenForTwoHosts on real processes, fail without it.
Its cost is that two homes with only IPv4 and one with only IPv6 archive nothing, and the console says why. Where both groups are large, a file can take up to nine copies in place of five.

**Tests.** TestKeepersOfOneHomeAreOneHostThoughEachIsKnownByAnotherKindOfAddress runs real processes. Without the fix the origin counts three hosts and archives chunks.
TestTheOtherAddressJoinsOnlyKeepersThatAreKnownByDifferentKindsOrOpenThere and TestAKeeperIsReadBackWithOrWithoutItsOtherAddress cover the rule and the record.

**Cost.** If the link has both families, a keeper that lacks one waits for that call to fail before it announces itself. In the test the keepers were counted after 19.5 s, and after 12.5 s without the fix. With one family nothing changes.
[A later fix](keeper-called-in-one-family.md) removed that wait where the keeper has no route, and compares other addresses that are open.
