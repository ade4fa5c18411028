# A stalled encoder's backlog passed for live

**Found by** an outside test that recorded what viewers played. The project's own records had admitted it.

**How it showed.** The source's line stalled for 12 s and then delivered everything. A viewer said `live` while it played video that was 12 s old.

**Cause.** A chunk was dated by its arrival, unless the origin itself had been frozen.

**Fix.** A chunk is dated by the source's timestamps, or by counting chunks as seconds if it has none. See [the design](../source-time.md).

**Test.** TestABacklogIsDatedByItsTimestamps, TestEverySecondOfALateSourceIsShownOrArchivedWithItsTrueDate.

**Cost.** An encoder whose clock stood still during a pause looks late until its lateness has been steady for 4 s, so after a pause of over 7 s its viewers say `behind` for that long.
For `POST /source` it is one chunk. An encoder that stays slower than real time makes its viewers say `behind`.

**A bug in the first fix.** It took every new connection to be on time, even one that had waited in the queue of a frozen origin. That origin then took over with old chunks, which TestBothOriginsFailInAnyOrder showed.
Such a connection is now dated from the start of the freeze (TestAConnectionThatWaitedForAFrozenOriginIsNotOnTime).
It also made the newer part of a new connection's old backlog wait for the budget, which left viewers 5 s later than they said, with no warning. TestConsoleDoesNotBlameTheBitrateForAStall showed that.
All of such a burst that does not fit now goes to the archive (TestANewConnectionWithAnOldBacklogIsNeverKeptWaiting).
