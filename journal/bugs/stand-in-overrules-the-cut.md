# An outage of the backup's line changed the telescope for everybody

**Found by** an outside test of the two origins.

**How it showed.** The backup's site lost its line for 40 s, with telescope B and one viewer. Afterwards the whole audience had B for good, though the operator had cut to A and A had never stopped.

**Cause.** The backup noted B as on air, which was later than the cut. The first origin stood down when the two met, and followed that.

**Fix.** An origin that stands down repeats the cut to its own telescope, if that was on air without a break when the other noted a stand-in. The cut is dated just after that note, so a later one of the operator's holds.

**Test.** TestATelescopeThatStoodInOnOneSideOfASplitDoesNotReplaceOneThatNeverStopped. Viewers may still see the stand-in until the next keyframe after the two have met.
