# A hung or restarted gateway cost the players behind nginx

**Found by** an outside test of players and gateways.

**How it showed.** With the first gateway frozen, every request waited 3 s. When it was restarted, players lost a second.

**Cause.** The recipe told nginx never to mark a gateway as failed. A new gateway listed one segment, so players skipped to it.

**Fix.** A failed gateway is passed over for 20 s, and both are listed again as a last resort. A gateway that comes in part-way refuses until it lists 6 s, or the start of the stream.

**Test.** TestNginxStopsAskingAGatewayThatHangs and TestAGatewayThatJoinsPartWayRefusesUntilItListsAsMuchAsOthers

**Cost.** A gateway that starts during the show is of use 6 s later. One request in 20 s still waits for a gateway that hangs.
