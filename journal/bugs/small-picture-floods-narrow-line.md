# The small picture flooded a line that only just carried it

**Found by** an outside test of [an earlier fix](joiners-darken-one-line.md).

**How it showed.** On lines of 0.33 to 0.35 Mbps, 13 viewers were dark for 157 s in all, against 1 s before that fix.

**Cause.** Their parents never went below 1.5 times the stream, so one catch-up kept the line overfull for good.

**Fix.** That floor holds only while less than the stream arrives.

**Cost.** On four seeds, 14 phones on one line of 8 Mbps have 6 dark seconds in place of 1.

**A second cause.** On the real programs, at 0.33 to 0.35 Mbps, one run still had 11 dark seconds on six viewers, and another 52 on eight.
A path that has once carried the stream takes any queue for somebody else's, and stays at 1.15 times the stream. Such a line carries less, so its queue overflowed for good.
Now a small child is slowed to the stream's own rate once its full line drops datagrams and has carried under 1.15 times that.

| Dark seconds | 75 scripted lines of 0.325 to 0.37 Mbps | 12 such viewers, simulated on six seeds | The same on real programs, twice, on an overloaded machine |
| --- | --- | --- | --- |
| Before | 128 | 52 | 87 |
| Without the floor of 1.5 | 116 | 42 | |
| **The fix** | 4 | 3 | 76 |
| The fix, without the floor of 1.5 | | | 92 |
| The fix, without waiting for a drop | 0 | 0 | 58 |

The last form was not taken, since 159 hard schedules with home lines then had 169 more dark seconds than their 2,585. With the fix they have 62 more: three runs are better, and three worse.

**What stays open.** The real programs' gain is within chance, and their losses were not traced. The floor of 1.5 does not cause them. In one shorter run of that crowd, the release had 164 dark seconds, and this code 31.
TestALineWithEvenLessToSpareMakesUpALongerOutage is expected to fail.

**Tests.** TestTheSmallPictureDoesNotFloodALineThatOnlyJustCarriesIt and TestALineWithAlmostNothingToSpareMakesUpAShortOutage.
