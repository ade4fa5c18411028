# A port that was forwarded by hand was never tested

**Found by** an outside test of the live tree, on real processes.

**How it showed.** Behind a router that changes outgoing ports, a keeper whose port had been forwarded said that it could not be reached, and was given nothing.

**Cause.** The tree and the keeper both tested only the port that others saw, and the tree also one that the router had mapped.

**Fix.** Both also test the public address with the program's own port. The archive's probe names the port.

**Tests.** TestAPortThatWasForwardedByHandIsTested and TestAKeeperIsFoundAtAPortThatWasForwardedByHand.

**Cost.** A second probe for an unreachable keeper behind such a router.
