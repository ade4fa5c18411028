# A lower pledge could cost an acknowledged copy while extra ones would have done

**Found by** TestALowerPledgeCostsExtraCopiesFirst, which failed in 4 to 11 of 60 runs on a busy machine.

**How it showed.** A keeper whose pledge still had room for all that it had acknowledged handed one of those copies over too. Three other hosts had proved theirs, so nothing was lost.

**Cause.** A shelf that is being deleted is no longer listed as held, but still takes room. A survey in that moment saw the same excess with one extra copy fewer to meet it, and picked the next shelf.

**Fix.** The survey takes the shelves that are being deleted off the excess.

**Test.** TestACopyThatIsBeingDeletedCostsNoAcknowledgedOne, on a disk that is slow to delete.

**Cost.** None.
