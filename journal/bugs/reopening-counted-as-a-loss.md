# A reopening counted as a dark second

**Found by** an outside test of the whole system.

**How it showed.** Every viewer played every frame, and after 3 of 4 reopenings the console warned of losses.

**Cause.** A reopening uses up a number, which viewers counted as a skipped second.

**Fix.** A viewer does not count the gap that holds an end, unless the stream then goes on for 8 s without a chunk.

**Test.** TestAnEndAndAReopeningCostNoSecond

**Cost.** None. The small stream does not tell of an end of under 1.5 s, so its viewers still count the chunk that such an end cuts off, which they do miss.
