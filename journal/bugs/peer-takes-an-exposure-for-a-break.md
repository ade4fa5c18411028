# A peer took a long exposure for a break

**Found by** an outside test of the pages. With a picture every 8 s, a link to 3 s into an exposure showed the next one, and said that the moment was missing. The keepers gave the right one.

**Cause.** A holder took a moment over 1.5 s after a chunk for a time in which nothing was sent. The page's own lists give the earlier chunk there.

**Fix.** Where the numbers follow each other, a holder gives the earlier chunk for up to 20 s. The player knows that chunk's length, and goes on to the next if it was a break after all.

**Test.** TestAMomentInALongExposureIsInThatExposure.
