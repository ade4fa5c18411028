# Viewers played a second twice when two origins met

**Found by** an outside test of the whole system.

**How it showed.** In a split, the backup showed another telescope. When the two met, the first origin's viewers got a second of that, and then a second of the first telescope that they had had.

**Cause.** The backup cut back to that telescope at its last keyframe. A viewer compared a new run with what it had played only at that run's first chunk.

**Fix.** A viewer also compares each later chunk with those of other runs among its last eight. A sender's seconds go by their names, and others by their date and first picture.

**Other options and wrong turns.** The backup cannot mend this, since its own viewers have not had that second.

**Test.** TestAViewerDropsASecondThatTheNewRunGoesBackTo

**Cost.** If the dropped second has a keyframe, the picture stands until the next one.
