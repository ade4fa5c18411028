# Resting keepers were called 36 s late

**Found by** an outside trace of TestRestingKeepersAreCalledAfterATakeover. After two of three keepers had died, the origin said so within 2 s, and called the resting ones after 37 s. Seconds waited in its spool meanwhile.

**Cause.** The summoner counted keepers by gossip, which takes 36 s to show that one has gone. Only the console's figures used the roll call.

**Fix.** Both take their keepers from `rollCall.up`. The outside script now sees the call after 3 s.

**Cost.** A keeper that is silent for 2 s can bring a summons that was not needed. Those who came go back to rest by themselves.

**Test.** TestRestingKeepersAreCalledSoonAfterTwoOthersDie.
