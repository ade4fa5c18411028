# Adding again revived a replaced version of another file

**Found by** an outside test of the archive.

**How it showed.** One frame was on two cards, and shared an entry with notes that were later corrected and deleted. After a restart of the origin, the same `add` made the wrong notes the newest.

**Cause.** An entry is signed again when all its files are among those added. The frame was counted once for each card, which made up for the missing notes.

**Fix.** Each file of an entry counts once.

**Test.** TestAddingAgainDoesNotReviveAFileThatWasNotAdded

**Cost.** None.
