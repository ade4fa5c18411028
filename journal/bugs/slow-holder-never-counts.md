# A keeper over 2 s of round trip away never counts

**Found by** a test of the vouching on a delayed line.

**How it showed.** With 2.2 s between all peers nothing is archived, where the third release archived slowly.

**Cause.** An answer's age is counted from the question, and none of over 2 s counts. The third release counted older ones, which was a bug.

**Tried, and undone.** In the third round a holder was allowed the least time that it had needed in the first two, and the quick holders were asked that much later.
Items were archived again, and all copies still existed together at one instant. But a second reader pointed out that such a holder may have vouched 12 s before `archived`,
where the manual promises 2 s. Nothing can tell how long an answer was on its way. The promise comes before availability, so this stays as a limit, which the README states.

**Test.** TestAHolderCountsOnlyOnceItAnswersWithinTwoSeconds, which fails with the change that was undone.

**Cost.** A broadcast needs three keepers that can answer within 2 s. Slow ones beside them only delay things, since the origin gives such a holder up and another is found.
With one slow keeper beside three quick ones, at most 10 of 60 chunks waited at once, and all were archived within 10 s of the last. With three beside three, a small file took 20 s.
