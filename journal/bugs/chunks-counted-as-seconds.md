# The Archive card and page counted chunks as seconds

**Found by** an outside test in a browser.

**How it showed.** After a takeover the card said 729 seconds for a show of 432, and the page offered 12 minutes for 7.

**Cause.** Two origins, or two telescopes, can each bring the same second.

**Fix.** The origin counts the chunks that the replay leaves out, and the card subtracts them. The page corrects its figure with the replay's own count.

**Test.** TestASegmentIsServedAfterAnotherOriginsHasTakenItsPlace.

**Cost.** The origin reads its list of chunks again in about 1% of its time, and the page makes one more request.
