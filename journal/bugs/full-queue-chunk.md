# A chunk that found the queue full was neither sheltered nor counted

**Found by** a reading of the code from outside. It needs a full disk and too few keepers as well.

**Cause.** That path put the chunk in line for a deposit, and skipped the two other steps of the usual path.

**Fix.** Both paths end in `leaveWaiting`. The one that must not block always leaves a mark, and now also spools a chunk that was not saved before.

**Test.** TestAChunkThatFindsTheQueueAndTheDiskFullIsShelteredAndMarked.

**Cost.** None.
