# A damaged played-*.json was never mended

**Found by** an outside test of the operator's tools. `verify --data` exited with 1 and advised a restart, which did not help while no show was on.

**Cause.** The file was only rewritten when a chunk played.

**Fix.** A start deletes the damaged ones, those of other broadcasts too.

**Test.** TestAViewerDiscardsADamagedRecordOfWhatItPlayed.

**Cost.** None.
