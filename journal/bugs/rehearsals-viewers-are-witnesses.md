# A backup took a rehearsal's viewers as witnesses

**Found by** reading the code.

**How it showed.** Only in a test of the backup's node. A viewer of another broadcast at the same address never gets a place, and so never stops asking. It counted as one who does not reach the acting origin.

**Cause.** Only the count of people looked at which broadcast a question is for.

**Fix.** So does the evidence for a takeover, in both pictures.

**Test.** TestARehearsalsViewerIsNoWitnessOfTheOtherOriginsSilence.
