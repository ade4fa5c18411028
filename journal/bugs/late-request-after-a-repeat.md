# A request that its station had given up could replace a file that was added again since

**Found by** a reader of the code, and reproduced by a test.

**How it showed.** A station is given a place for version 2, and its request is held up. The user puts version 1 back and adds it, which is confirmed. The old request then arrives, and version 2 is the newest.

**Cause.** A repeat of an entry keeps that entry's place, which was before the held-up one.

**Fix.** The origin remembers the place at which a name was repeated, and refuses an earlier one for it. A station that is still there asks for a new place.

**Test.** TestARequestThatWasGivenUpDoesNotReplaceAFileThatWasAddedAgainSince.
