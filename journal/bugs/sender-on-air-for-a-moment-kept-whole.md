# A sender that had been on air for under a second had its whole tape in the replay

**Found by** an outside test of the fixes to the replay.

**How it showed.** Two senders with one key got their encoder within a second of each other. The export had 21 s twice, and exited with 0.

**Cause.** A tape yields to another of its telescope once it has been on air. That was read from each second's longest chunk, and the only live one had been cut short and replaced by its late twin.

**Fix.** Any live chunk of a second counts.

**Test.** TestASenderThatWasOnAirForAPartOfASecondYieldsAfterIt

**Cost.** None.
