# A watch failed because its folder was away for a moment

**Found by** an outside test that imitated what users of other programs have reported.

**How it showed.** A network share was missing for 2 s. Everything was archived, and the watch exited with 1.

**Cause.** Failures of files that had gone were only counted, so none could be taken back.

**Fix.** The job remembers which files went, and forgets each one that comes back. Another file at the same path does not count as that one.

**Test.** TestAWatchSucceedsIfItsFolderWasOnlyAway

**Cost.** A watch remembers a few hundred bytes for each file that it lost.
