# A long `get --replace` put an older version over a correction

**Found by** an outside test of the archive's clients.

**How it showed.** While one run was under way, a frame was corrected and another run fetched that. The first then overwrote it, and exited with 0.

**Cause.** A list that was current at the start was trusted for the whole run.

**Fix.** The exception is gone. Before each file is replaced, a current list must show that the item is still the newest.

**Test.** TestASlowGetDoesNotReplaceACorrectionThatCameMeanwhile

**Cost.** Each replaced file takes a search. If the origin goes off during the run, the remaining different files are kept, with exit status 1.

**What a test of this fix found.** A plain `get` over 100 corrected files took 22 s, where it had taken 1.3 s, since it searched for each. A list that was current was then trusted for all but overwriting.
A second test showed that a paused run then moved a version aside that had become the newest again. So it asks if the file is dated later than the list's newest, as TestACurrentListIsAskedAgainOnlyAboutAFileThatIsDatedLater shows.
