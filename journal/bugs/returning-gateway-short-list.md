# A gateway that came back between keyframes gave a short or old playlist

**Found by** an outside test of gateways and players.

**How it showed.** It answered 200 with one segment, or with its list from before the cut.

**Cause.** It took itself for caught up because its old files made a whole list.

**Fix.** The list must be fresh as well as whole.

**Test.** TestAGatewayThatReturnsBetweenKeyframesRefusesUntilItHasCaughtUp

**Cost.** None.
