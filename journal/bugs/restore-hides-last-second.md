# A restored origin took the last second before each end out of the replay

**Found by** an outside test of the operator's tools.

**How it showed.** After a start on an older copy of the origin's folder, an export of 8.47 s became 8.00 s, with exit status 0.

**Cause.** The copy took its own end for news, and named every number that it had reserved. Readers then left out each chunk that began under a second before that end.

**Fix.** If that origin began no chunk after the end, readers go by the last one's pictures and not by a whole second.

**Test.** TestListsKeepTheLastSecondBeforeAnEndThatARestoredOriginHadMadeItself

**Cost.** None.
