# A keeper's start deleted its owner's files in `archive/incoming`

**Found by** an outside test of the operator's tools, which gave a drive with such a folder as the data folder.

**Cause.** Everything in `incoming/` was taken for an unfinished shelf. `warrants/` and `waiting/` had the same mistake.

**Fix.** Only files with a shelf's or a chunk's name are deleted.

**Test.** TestAKeeperDeletesItsUnfinishedFilesAndNoneOfItsOwners

**Cost.** None.
