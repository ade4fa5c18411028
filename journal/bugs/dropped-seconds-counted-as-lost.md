# Seconds that were dropped for the rate were counted again as lost

**Found by** an outside test of the fix for power cuts.

**How it showed.** The encoder went over its rate, and the operator restarted the origin with a higher one. 45 s later the console had 15 seconds as dropped, 16 as lost, and a critical warning about the disk.

**Cause.** A restarted origin [counts as lost](power-cut-loss-not-counted.md) each number between its last known chunk and the newest slice of a returning viewer. Dropped chunks use up numbers too.

**Fix.** `broadcast.json` records when a chunk was last dropped. A slice from before 30 s after that is not used for the count.

**Other options and wrong turns.** A mark in the spool for each dropped chunk would be exact, but the spool's marks mean "lost", and a third state there was too large a change for the gain.

**Test.** TestSecondsThatWereDroppedForTheRateAreNotCountedAgainAsLost

**Cost.** Seconds that a power cut takes from a slow disk within 30 s of a drop were not counted, until [a later fix](drop-hides-a-loss.md) replaced this one.
