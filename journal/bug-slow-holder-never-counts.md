# A keeper over 2 s of round trip away never counted

**Found by** a test of the vouching on a delayed line.

**How it showed.** With 2.2 s between all peers nothing was archived, where the third release had archived slowly.

**Cause.** An answer's age was counted from the question, and none of over 2 s counted.

**Fix.** In the third round a holder is allowed the least time that it needed in the first two. The quick holders are asked that much later, so every answer is under 2 s old by its arrival. The instant at which all copies existed together does not depend on any age.

**Test.** TestAHolderThatIsAlwaysSlowStillCounts

**Cost.** Such an item takes three slow round trips. A slow holder's answer may have been on its way for all of its round trip, which no protocol can tell.
