# A keeper took nothing more after a cleaner had removed its empty folders

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** `incoming/` and an origin's `spool/` are usually empty. Without them every write failed until a restart, and the origin lost its waiting seconds then.

**Cause.** The folders were made only at the start.

**Fix.** The disk layer makes a missing folder again when a file is to be put there.

**Test.** TestAnEmptyFolderThatWasRemovedIsMadeAgainButTheRootIsNot

**Cost.** None.
