# Two recordings alternated in the export

**Found by** an outside test of sending from the field.

**How it showed.** A file was recorded ahead of real time, and then a camera by a second start. A third start delivered both, and the export changed between them every second.

**Cause.** Seconds that a tape still held were moved before the start that delivered them, not before the next recording.

**Fix.** A tape's note says when the next start was.

**Test.** TestEarlySecondsStayBeforeTheNextTapeThoughALaterStartDeliversThem.
