# When a split healed, a gateway gave one number to two segments

**Found by** an outside test of splits, once. A test with two origins' counts then showed it each time.

**How it showed.** The encoder's line to the first origin had broken twice during the split. A gateway that moved from there to the backup listed two media sequence numbers again, with other segments. Its discontinuity sequence fell by 2.

**Cause.** Each break cuts a second in two and counts as a discontinuity, so that origin's counts run ahead. A gateway lifts a new run's numbers only if they are [over 16 lower](gateway-sequence-falls.md).

**Fix.** The gateway lists nothing of a new run until a keyframe has a number above its last. From there on it agrees with every other gateway.

**Test.** TestAGatewayGivesNoNumberToTwoSegmentsWhenASplitHeals. The fix was not tried on real processes, since the find had no script.

**Cost.** That gateway leaves out one segment for each that the other origin was ahead, at most 17, and any up to the next keyframe. Players that go by the numbers passed over most of those before.

**Still open.** The discontinuity sequence falls (TestAGatewaysCountOfBreaksDoesNotFallWhenASplitHeals, an expected failure). None of these options was built:

| Option | Why not |
| --- | --- |
| The gateway lifts the count | It would differ from the gateways of the other side, and from any that start later, for the rest of the run. |
| An origin that takes over begins with a count that is far higher | A playlist's count can rise only by one, so every takeover would begin it anew, and [players would skip](gateway-skips-at-takeover.md). |
| The origin that keeps the show raises its count when it hears of the other's | That needs a new field in the beacon, and the gateway may move before the origin has heard. |
