# After the end, pages uploaded with no notice and no switch

**Found by** an outside test of the pages. A first visitor of the replay sent 3.5 MB in 28 s, and never saw a notice.

**Cause.** The notice was hidden in the state "ended", from the time when such a page had nothing to send. It also counted only the live stream's children.

**Fix.** The notice stays, and counts those who get the past from the page.

**Test.** TestAPageKeepsItsNoticeAndItsSwitchAfterTheEnd.
