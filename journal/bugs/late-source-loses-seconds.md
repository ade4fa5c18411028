# An encoder that caught up lost seconds from the archive

**Found by** an outside test of encoders, which shaped the line between ffmpeg and the origin.

**How it showed.** After an outage of 9 s on a line of twice the stream's rate, the export lacked several seconds. So it did after 20 s on a line
of four times the rate, and when the line only sagged. In two of the four cases no counter showed the loss.

**Cause.** The origin guessed a backlog from the times at which chunks arrived. A backlog that came at twice real time did not look like one, and was dropped
as too fast. The room for chunks that go only to the archive was sized for the outage, and not for what is made during the catching up. A chunk that took over 6 s was thrown away.

**Fix.** The source dates each chunk, as [the design](../source-time.md) describes. The budget that drops chunks runs on the source's clock, so a late chunk is never too large.
Every chunk within that budget is shown or archived: one that is too old, takes too long, or is interrupted by a jump of the numbers goes to the archive, through the spool.

**Test.** TestEverySecondOfALateSourceIsShownOrArchivedWithItsTrueDate, TestTheChunkThatAJumpInterruptsIsArchived.

**Cost.** None measured. A source without timestamps that is over a minute late still loses the excess, which is counted.

**Wrong guess.** The first budget on the source's clock let a chunk save up the time before its first byte. A source of twice the rate then had one chunk in 20 archived and not counted as dropped.
