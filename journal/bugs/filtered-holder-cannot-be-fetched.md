# Strangers could not fetch from a holder whose router filters only by address

**Found by** a review of the design. [An attempt to judge such routers](../strangers-and-keepers.md) was undone.

**How it showed.** On real processes behind a kernel firewall, with the other two holders killed, `get` failed after 58 s.

**Cause.** Such a router lets in every port of an address that the keeper has written to, and it has written to all who could test it. So it counts as a host, and a fetcher's dial is dropped.

**Fix.** A client whose dial has had no answer after 0.5 s, and again after 2 s, asks two peers to which it is connected for an introduction. Such a peer calls the keeper, which sends the client one byte.
The dial's next packet then gets in. The same `get` took 2.3 s.

Nothing is judged, so no keeper can be shut out by mistake, which is what sank the earlier attempt. Keepers and the origin ask for no introductions, so their tests of reach mean what they did.
An introducer names only the address that the client's handshake has proved, and a keeper acts only for the origin or a keeper in its roster.

**Still open.** It needs the origin or any one other keeper, whether or not that holds the file. With none, nobody can tell the keeper that a client is there. So such a keeper [no longer counts](filtered-keeper-counted.md).

**Tests.** TestAStrangerIsIntroducedToAHolderWhoseRouterFiltersByAddress. Such a keeper is now called unproven: TestHoldersThatNoStrangerHasReachedAreCalledUnproven.

**Cost.** Up to four small calls for each dial that is slow or fails. A peer passes on at most 20 a second.
