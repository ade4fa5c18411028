# A sender's word from before a reopening settled its debt

**Found by** an outside test of the closing.

**How it showed.** The origins were parted from a reopening until the next end. A sender had reached neither since before that reopening, and `close` did not wait for it.

**Cause.** "Nothing is left from before the end" did not say which end. The origin on air marked such words as outdated, but the other's copy was the newer one and replaced that mark.
A connection likewise kept its verdict if its origin heard of a reopening and of the next end at once.

**Fix.** The word names the end's version, and counts only until a later end or reopening is known. The mark, and the timer that set it, are gone.

**Test.** TestNoWordFromBeforeAReopeningSettlesADebt and TestASenderOwesAgainIfTheShowWasReopenedAndEndedBetweenTwoPings.

**Cost.** If the show is ended at both origins during a split, a sender that was killed between the two ends must be run again.
