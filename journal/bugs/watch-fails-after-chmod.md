# A watch exited with 1 after a chmod or a hard link

**Found by** a review of earlier fixes, by reading.

**How it showed.** An archived file got a new mode or a hard link just before the watch was stopped, and counted as not archived.

**Cause.** Both move the file's change time, and the last look at the folder read no file.

**Fix.** The last look reads such files, and accepts those that still are the newest version of their name.

**Test.** TestAStoppedWatchGoesByTheBytesOfAFileThatWasTouched

**Cost.** Stopping can take 5 s longer. Files that are not read by then count as not archived.
