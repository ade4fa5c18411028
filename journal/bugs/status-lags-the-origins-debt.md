# The status said that nothing was owed just before `export` said that something was

**Found by** TestExportHasTheSoundOfEachPauseOfThePictures, which failed in 2 of 10 runs.

**Cause.** The origin counted its own leftover files three times a tick. A file could be written and archived between two counts, and then be counted in the moment before it was deleted.

**Fix.** The status counts them when it is asked.

**Test.** That one. It has no test that forces the order.
