# A hand-back wiped the programme, and a takeover forgot the cut

**Found by** an outside test of two origins.

**How it showed.** In a full tree the first origin took the show back with its old programme. An announcement that had been taken back returned. A
restarted backup missed a cut to number 0.

**Cause.** The programme reached the other origin only in the stream, which one without a place does not get, and empty notes were never repeated.

**Fix.** [Decisions are merged](../merged-decisions.md) directly between the origins, and a hand-back waits until the two agree. Empty notes are
repeated like any others.

**Test.** TestEachOriginKeepsWhatWasDecidedWhileItWasAway, TestTheCutOutlastsARestart.

**Cost.** A show with no programme sends one more empty slice every 2 s.
