# The export left out what a gateway's players had seen in a split

**Found by** an outside test of suspected losses.

**How it showed.** It lacked 34 of 50 s, called them unaired, and exited with 0.

**Cause.** An origin marks its chunks as unseen while it is parted from nearly all the people, and nobody counts a gateway's players.

**Fix.** Gateways count themselves in the census, and a side that has one is never taken for unwatched.

**Other options and wrong turns.** Deleting the rule of a tenth would also mend this, but a keeper at a cut-off site would then put that site's pictures into the replay.

**Test.** TestChunksOnTheSideOfASplitWithAGatewayCountAsSeen

**Cost.** A Count has a few more bytes above a gateway. Older relays do not pass them on.
