# `verify` waited anew for each shelf of a holder that had left

**Found by** an outside test of the archive. A keeper was switched off while the holders read their copies, and `verify` then stood silent for 5 s a shelf. A rerun of `add` uses the same count.

**Cause.** The count took every failure for a verdict on one shelf, and went on to the next.

**Fix.** Only the holder's own answer is a verdict. A call that breaks off is made once more, and after that the holder is asked nothing further.

**Test.** TestACountWaitsOnceForAHolderThatLeaves took 257 s of its own time before, and under 30 s now. **Cost:** none.
