# A second reopening took on-air seconds out of the replay

**Found by** an outside test of the fixes to the records of breaks.

**How it showed.** The show was reopened at the first origin, and 20 s later at a backup that was cut off, as the manual advises. A sender's late seconds from in between were not wanted, and `export` lacked 255 frames. Both exited with 0.

**Cause.** Both reopenings record the break under one key, and the later version wins.

**Fix.** An origin whose own record of a break is replaced by a longer one, by the same clock, records the shorter one again.

**Test.** TestABreakEndsAtTheFirstOfTwoReopenings

**Cost.** One more decision in that case.

**What stayed.** If that origin never returned, the longer record stood, until [a later fix](first-reopening-only-in-the-log.md).
The better fix is to order such records by their length, as bounds are. That was only thought through: a bound from another clock could then beat a measured record, and the record's version also dates the reopening in `aroundMissingEnd`.
