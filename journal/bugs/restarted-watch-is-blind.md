# A watch that was started while the line was down did not look at its folders

**Found by** a tester of the clients, on the real programs.

**How it showed.** Five frames lay there for 20 s and were moved away. None was reported, and the exit was 0.

**Cause.** With an earlier receipt, the job first waits for the archive's list, and nothing scanned meanwhile.

**Fix.** The lookout now runs during each call to the archive, and a file waits from the first scan that sees it.

**Test.** TestAWatchLooksAtItsFoldersWhileItWaitsForTheArchivesList

**Cost.** One more scan at the start.
