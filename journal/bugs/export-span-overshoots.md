# An export up to a chunk number went on past that chunk

**Found by** an outside test of takeovers.

**How it showed.** `--to` named one of the backup's chunks, and the export had 25 s more.

**Cause.** The first origin had been cut off, and went on signing with lower numbers.

**Fix.** If an end of the span is a chunk, the other origin's chunks beyond its date are left out.

**Other options and wrong turns.** Choosing the show first would move an end by up to 6 s, where the number is that of a chunk which both origins signed.

**Test.** TestASpanOfNumbersLeavesOutWhatTheOtherOriginSignedBeyondIt.

**Cost.** None.
