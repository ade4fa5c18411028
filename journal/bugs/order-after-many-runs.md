# After 257 starts, a correction's order was unknown

**Found by** an outside test of the archive. Adding it again never settled it.

**Cause.** An entry names at most 256 runs, and it named the latest, whether or not they had a version of the file.

**Fix.** The origin remembers, for each name, the versions that nothing is known to follow, and names their runs first. If even those are too many, each further `add` settles 256 more.

**Test.** TestACorrectionIsTheNewestAfterMoreRunsThanAnEntryCanName and TestAddingAgainSettlesMoreRivalsThanAnEntryCanName.

**Cost.** About 24 bytes more of the origin's memory for each file.
