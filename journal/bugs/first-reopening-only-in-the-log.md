# A break lasted until the second reopening if the first origin never returned

**Found by** the developer of [an earlier fix](second-reopening-lengthens-break.md).

**How it showed.** In a test, the log had two reopenings of one end, and the break lasted until the later. A sender's late seconds from in between were then not wanted.

**Cause.** Only the origin that had reopened first corrected the record. The catalogue kept only the latest record of each break.

**Fix.** The catalogue also keeps the outranked records of breaks. Any origin that reads one which is shorter, by the same clock, records it again.

**Test.** TestTheLogEndsABreakAtTheFirstOfTwoReopenings. **Cost.** A few bytes of memory for each such record.
