# A call that the network had held up undid a later one

**Found by** an outside test of suspected losses.

**How it showed.** A curl call to reopen was held up for 6.6 s, and then undid a later end.

**Cause.** A call with no headers counted as new when its last byte came.

**Fix.** Such a call answers 412 if its subject was changed after its connection had opened. Counting the 3 s from the opening was rejected, since clients with a pool open connections before they need them. A later request on the same connection counts from its arrival, as nothing shows when it was sent.

**Test.** TestACallThatWasHeldUpUndoesNoLaterOne.
