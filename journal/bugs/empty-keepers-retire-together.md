# Two empty keepers that retired together waited for each other

**Found by** a test of the fix that hands the catalogue over when retiring.

**How it showed.** With three keepers, a title and no files, two that were told to retire both said for ever that too few keepers had room.

**Cause.** Each wanted the other to take its entries. An empty keeper takes none, but called itself open until it had handed over.

**Fix.** An empty keeper that is retiring says at once that it is not open, so nobody counts on it.

**Test.** TestEmptyKeepersRetireTogether.

**Cost.** None is known.
