# A watch passed over a folder that it could not list

**Found by** an outside test with a Windows share's errors.

**How it showed.** Listing a folder failed with "no such file or directory", though it was there. The watch left its frames out, said nothing, and exited with 0.

**Cause.** A watch took that error for a temporary file that had gone.

**Fix.** A folder has gone only if it cannot be found afterwards. Otherwise it fails. So does a name that is listed for 5 s and cannot be examined. Both count as owed, so `close` waits for them.
At first that held only below the paths that were given. An outside test of the fix closed the archive while a whole share was away, so a watch now owes for such a path too.

**Test.** TestAFolderThatIsThereAndCannotBeListedFailsAndIsOwed, TestAWatchOwesForAsLongAsItsOwnFolderIsOutOfReach

**Cost.** A folder that a station may not read now keeps the archive open, until a run leaves it out with `--exclude`. So does a watch whose card was pulled before it was stopped, until it is run again.
