# The small picture flooded a line that only just carried it

**Found by** an outside test of [an earlier fix](joiners-darken-one-line.md).

**How it showed.** On lines of 0.33 to 0.35 Mbps, 13 viewers were dark for 157 s in all, against 1 s before that fix.

**Cause.** Their parents never went below 1.5 times the stream, so one catch-up kept the line overfull for good.

**Fix.** That floor holds only while less than the stream arrives.

**Cost.** On four seeds, 14 phones on one line of 8 Mbps have 6 dark seconds in place of 1.

**What stays open.** That cures the test's lines of 0.35 Mbps and more. On the real programs, at 0.33 to 0.35 Mbps, one run still had 11 dark seconds on six viewers, and another 52 on eight. TestALineWithAlmostNothingToSpareMakesUpAShortOutage is expected to fail. Its line, which has a short queue, loses seconds without the floor too. The floor stays, because without it a shared line darkens far more viewers.

**Test.** TestTheSmallPictureDoesNotFloodALineThatOnlyJustCarriesIt.
