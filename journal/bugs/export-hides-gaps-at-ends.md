# An export said nothing of gaps at the ends of its span

**Found by** a separate check, as a suspicion.

**How it showed.** With `--from` or `--to` inside a gap, the file was shorter than was asked for, and `export` reported no gap.

**Cause.** Gaps were counted only between the first and the last chunk that was found.

**Fix.** `export` lists the whole show. If there are chunks beyond an end of the span, the missing ones up to that end are a gap.

**Test.** TestAnExportsSpanReachesIntoTheGapsAtItsEnds.

**Cost.** A short export reads the list of the whole show.
