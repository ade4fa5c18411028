# An origin that had been cut off took the chosen telescope off the air

**Found by** an outside test of senders.

**How it showed.** The backup took over with east, while the first origin went over to west, for nobody. When the line returned, the backup changed to west.

**Cause.** An acting origin followed any later note until it had made one itself, and one that took over with the right telescope never made one.

**Fix.** It follows another run's note only if its own telescope has stopped, or does not outrank the one in the note.

**Test.** TestAnOriginThatWasCutOffDoesNotUndoTheCut.
