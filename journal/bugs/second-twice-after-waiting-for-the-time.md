# A viewer played a second twice after it had waited in vain for an origin's time

**Found by** a sweep of random schedules with two origins (`--backup 5200225`, which deals other faults since).

**How it showed.** Two viewers played the source's chunk 26 under one origin's number, and 11 s later under the other's. For one of them, the checker also reported that the small picture had skipped seconds with no gap.

**Cause.** A chunk on another origin's clock waits until that origin has told the time, since only that shows whether the viewer has had it. The wait and the comparison both ended 8 s after the first such slice had arrived. That origin was cut off before it answered, so the chunks that had waited were played unchecked. A late answer had the same effect.
The skip was no second bug. The gap was reported from the repeated chunk on, and the checker had left that chunk out of its record.

**Fix.** The 8 s are counted in the new origin's stream, and no longer on the viewer's clock. A chunk among them is played only once it has been compared. If the stream passes them with no answer, they are reported as a gap.

**Test.** TestAViewerPlaysNoSecondAgainAfterWaitingInVainForTheTime

**Cost.** If an origin feeds a viewer for 8 s and never tells it the time, the viewer loses those seconds. It used to play them, up to 8 s late.
