# An export gave a short gap as millions of chunks

**Found by** an outside test of senders and exports.

**How it showed.** One second was missing beside a sender's late seconds, and `export` reported all numbers from the last live chunk to the first late one.

**Cause.** It looked for gaps among all numbers in their order, but late seconds are numbered in a run of their own.

**Fix.** Live numbers are searched alone. Seconds that are missing beside a late one are counted by the sender's numbers or by their dates, and get the numbers that they would have had in its run.

**Test.** TestAGapBesideLateSecondsHasOneNumberForEachMissingSecond. One case of TestLateNumbersMakeNoGapBesideAPlainEncodersChunks had two numbers for one missing second, and now has one.

**Cost.** None.
