# Junk, one keeper or a download at a hidden origin's doors starved its senders

**Found by** an outside test of the operator's tools, in three ways. Viewers got 3 chunks in 30 s while a stranger sent 20 Mbps of random bytes to each door,
8 in 40 s while a keeper's host did so from the keeper's port, and 43 in 60 s while the operator downloaded from the origin's own Archive page.

**Cause.** Senders shared half of a door's budget with every other peer that had a connection, and the loudest won. A stranger did not even need a connection:
QUIC answers junk with a stateless reset, which looks like a connection's packet, so the server took its address for an established one.

**Options.** Equal shares for each host would stop one loud host, but five keepers leave a sender 1.25 of 7.5 Mbps, and anybody with the link can open connections.
Letting senders overdraw the common part would starve keepers' acks while a sender catches up. Turning resets off would slow everybody's return after a restart. None of these was built.

**Fix.** The origin marks its frames to a peer that has proved a stream key. While a door has such a peer, half of its budget is for senders alone, with a burst of 400 ms for keyframes,
and the three classes divide the other half. A short packet of 42 bytes, the size of quic-go's resets, establishes nobody.

**Tests.** TestASenderKeepsItsShareBesideAnyNumberOfOtherConnections lost about 1,180 datagrams without the share. TestJunkThatDrawsAStatelessResetIsNoConnection uses a real reset, and lost all 399 acks.
The three outside scripts now play 30 of 30, 40 of 40 and 60 of 60 chunks. No Go test covers the call from the origin's receiver to its tunnels.

**Cost.** At a door that a sender uses, repairs and joiners can count on half as much. Somebody who knows a sender's address and port can forge them, and use up its share.
