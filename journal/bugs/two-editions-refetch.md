# Mirrors of two editions made a peer fetch their lists again and again

**Found by** an outside test of the archive's clients.

**How it showed.** Two mirrors of 100 tiny files each moved 60 MB from the keepers, where one edition took 10 MB.

**Cause.** A peer kept only the edition that had been asked for last.

**Fix.** It keeps four.

**Test.** TestMirrorsOfSeveralEditionsFetchEachListOnce. It tests the new cache, so only the outside script was seen to fail without it.

**Cost.** A peer can hold several editions' lists in memory.
