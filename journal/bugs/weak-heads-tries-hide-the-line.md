# A weak head's own tries kept its heir from testing the line

**Found by** an outside test of the tree, which still failed in 4 of 5 runs after [the first fix](weak-head-holds-building-back.md).

**How it showed.** The head's link fell to 1 Mbps. The other three screens stayed on the small picture, though the line and the origin had room. With a fixed MAC address on the test's bridge it failed in 2 of 3 runs, so the rig was not at fault.

**Cause.** The head tries for the full picture every 6 to 10 s, and passes on the half second that comes. Each such moment began the heir's wait again, and made it 1.75 times as long. Unless its first wait ended before the head's first try, it never tried.

**Fix.** The heir's next try has its own time, which only a try of its own moves. It begins 2.5 s after the head's has failed, at the earliest.

**A wrong turn.** That alone made a line that really is slow worse. The first moments of a try come well over any line, so the heir became the head, and its own heir soon tried too. With 250 screens on 1.2 Mbps, 2 of 5 simulated runs had dark seconds, up to 8.6%.
So an heir now leads only once the line has carried the full picture for 2 s, and meanwhile ignores what the head's tries bring. Then none of 10 runs of 15 minutes had a dark second, and the outside test passed 6 of 6.

**Tests.** TestAWeakHeadsTriesDoNotPutOffItsHeirsTest and TestAnHeirSoonTestsALineThatTheHeadCallsSlow.

**Cost.** The heir's siblings get the full picture 2 s after it. They had the small one for 7 to 18 s in all.
