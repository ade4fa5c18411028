# A peer could have a viewer send handshakes into its own IPv6 network

**Found by** a review of the threat model.

**How it showed.** An offer, a referral or an introduction could name any public address. In IPv6, a home's router and printer have such addresses.

**Cause.** The guard went by an address's scope alone.

**Fix.** In the viewer's own /64, an address must pass the rule for cards: it looks random, and its port is 1024 or more. A program reads its networks from its interfaces, since most never learn their IPv6 address from the origin. A browser that has been seen only over IPv4 refuses every IPv6 address that could be guessed.
The link's entry peers, an origin's /64, and port 7400 are exempt. A dial takes a peer's other address if the first is forbidden. That also closes a hole in which the guard judged one of a peer's two addresses, and the dial took the other.

**A wrong turn.** At first port 7400 was refused too. An outside test found that viewers on a network with only IPv6 then stayed queued beside an idle relay in their own /64.

**What stays.** A peer can still have handshakes sent to port 7400 of a device, where nothing but umbra should listen. The archive has no such rule. A file's last holder may be a server on the fetcher's network, and refusing it would break the promise that any one holder is enough. TestNoKeeperCanSteerAFetcherIntoItsOwnIPv6Network is expected to fail. A home's other /64s are unknown to the viewer.

**Tests.** TestNoPeerCanSteerAViewerIntoItsOwnIPv6Network, TestABrowserThatKnowsNoIPv6AddressOfItsOwnSendsToNoneThatCanBeGuessed and TestADialTakesTheWayThatIsAllowed.

**Cost.** A relay on another port, whose address could be guessed, is reached from its own /64 over IPv4. With no IPv4 it is not, unless the link names it.
