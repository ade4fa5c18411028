# After a large withdrawal every page cost half a second

**Found by** an outside test of the operator's tools.

**How it showed.** With 100,000 files withdrawn, a mirror fell from 88 files a second to 3.

**Cause.** Each page copied all decisions, with one map for each file, under the catalogue's lock.

**Fix.** The decisions are in flat maps, which a page shares until either side changes them.

**Test.** TestACopyOfTheRecordsCostsNothingUntilEitherChanges

**Cost.** A decision that follows a page copies the maps once.
