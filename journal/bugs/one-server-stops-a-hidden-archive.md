# One server that could not reach the keepers stopped a hidden origin's archive

**Found by** an outside record of a show with hidden origins. One of three servers kept its tunnel, and lost its way to the keepers, or had a firewall with only the documented ports open. Nothing was archived from then on, and the console blamed the keepers.

**Cause.** The origin asks for acks from a spare port, and each keeper's way from that port changed only when the server's tunnel fell silent. All keepers begin at the first door, so all were tied to one server.

**Fix.** A way on which the peer has not answered for 6 s moves to the next server. That is longer than a handshake, so a test of a keeper's router still comes from the one server that the keeper wrote to.

**Cost.** Such a fault stops the archive for about 6 s for each bad server. The seconds wait on the origin's disk meanwhile.

**Test.** TestASparePortMovesToAServerThroughWhichItsPeerAnswers.
