# A span of time silently picked chunks by dates that may be wrong

**Found by** a reading of the documents and the expected failures.

**How it showed.** If the origin's clock is set forward after a break in the source and all connections, or by under 8 s, earlier chunks keep their dates. If the clock had been wrong, `--from`, `--to` and `--at` then picked other seconds, and nothing said so.

**Cause.** A wrong clock and a paused virtual machine give the origin the very same readings, so it cannot know which dates are right. Readers did not pass that doubt on.

**Partial fix.** `ls`, `get` and `export` now name the chunks that the other dates would move into or out of the span. That was thought to need a new field in the run's record, but the record already says from when a correction holds.

**Other options.** Exit 1 was rejected, because after each true pause it would fail right answers for good.

**Tests.** TestASpanThatRestsOnUnsureDatesHasACaveat and TestReadersSayWhenASpanRestsOnUnsureDates.

**Cost.** The note also comes after a true pause.

**A step after the last chunk.** No chunk carries that, so readers used to say nothing. The origin that acts now logs each setting as a decision of the kind `clock-set`, and readers give the same caveat (TestMarkersStayWithTheirSecondsIfTheClockIsSetAfterTheShow). The dates stay, so that the markers stay with their seconds.

**What remains.** The dates themselves stay wrong (TestACorrectionReachesPastAnEncodersRestartThatNoPeerHasWitnessed), and no program can mend that. A machine that was paused for an hour, and one whose clock was an hour slow, give the origin the same readings of every clock and socket once the source and all connections have broken. The right dates differ, so any choice is wrong for one of them. The Archive page does not repeat the caveat.
