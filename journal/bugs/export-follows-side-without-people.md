# The export followed the side of a split that had only a keeper

**Found by** an outside test of takeovers.

**How it showed.** The backup's site, with one keeper, was cut off for 25 s. The export had its 19 s in place of those that every viewer saw.

**Cause.** Any child made a chunk count as seen, and a tie goes to the later run.

**Fix.** While the other origin is away, an origin whose census has under a tenth of the people who watched before marks its chunks as unseen.

**Other options and wrong turns.** Marking every chunk of a show with no people as unseen would lose the preference for a side that has only gateways.

**Test.** TestChunksOnTheSideOfASplitWithNobodyCountAsUnseen.

**Cost.** The census takes 5 s, so a split's first seconds count as seen on both sides. The players of a gateway are not counted.
