# The pages said that a moment was lost at a takeover that lost nothing

**Found by** a review of the pages.

**How it showed.** After each takeover the page said "Live, after a gap".

**Cause.** It followed `counters.gaps`, which also counts the jump in numbers between two origins.

**Fix.** `counters.skips` leaves out a gap after which the next place follows, and the pages follow that.

**Test.** TestATakeoverThatLosesNothingIsAGapButNoSkip.

**Cost.** None.
