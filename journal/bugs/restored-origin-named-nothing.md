# What a restored origin showed before it heard of the end stayed in the export

**Found by** an outside test of the operator's tools.

**How it showed.** After an end, the only origin was restored from its key while a camera ran on. Its keepers told it of the end after some seconds. `export` had 135 frames from off air, and exited with 0.

**Cause.** An origin names such chunks once it has compared its clock with the end's, and that one had gone with the disk. With no second origin, nobody said that it had not been told either.

**Fix.** It names them at once by their dates, as an assumed comparison. Readers then leave them out as `maybe-on-air`, and those that still wait are set aside.

**Test.** TestARestoredOriginNamesWhatItMadeBeforeItHeardOfTheEnd

**Cost.** `export` then exits with 1, and also doubts that origin's earlier runs if their clocks never met the end's.
