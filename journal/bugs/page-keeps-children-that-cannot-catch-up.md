# A slow page kept children that could not catch up

**Found by** TestAPageThatSlowsDownShedsTheChildrenThatItStarves, which failed twice in CI, and in 1 of 8 runs on idle cores. The test had been moved to a quiet stage on the guess that it judged the machine.

**Trace.** The test leaves the page time for about two copies. The page shed two of its four children, and sent the others 2.0 to 2.1 copies at 98% busy. They were 4.5 s behind, and made up a tenth of a second in each second.
Any stall of the page took that back. The test passed only when the page happened to measure just under two copies, and kept one child.

**Cause.** Children counted as catching up if they got their due, which is only what keeps them as late as they are. This was a known issue, but had not been tied to the test.

**Fix.** Children that are behind must get 1.15 times their due, and a page keeps only as many as it can give that. The same comparison has another threshold, and there is no new rule.
A factor of 1.25 was ruled out by the model: a page with six children makes up a stall at seven copies, and would have shed one for it.

**Cost.** A page that is over 55% busy, with children over 2 s behind, can keep one child fewer.

**Test.** TestAPageWithNoTimeToLetItsChildrenCatchUpShedsOne replaces the expected failure. The browser's test is unchanged.

**What the first form got wrong.** A reader saw that it also demanded the surplus of a page that is late itself, as when the whole tree is. Such a page has no more to send, and would have shed children just when nobody has room.
It is now held only to its children's due, as before. TestAFullPageThatIsLateItselfKeepsChildrenThatGetTheirDue shows that.
