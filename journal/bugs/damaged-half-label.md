# A half with a damaged label was never mended or handed over

**Found by** two outside tests, of the core and of the operator's tools. `keep --retire` then never ended.

**Cause.** Only the half's own bytes said what it was a half of.

**Fix.** An empty file in `halves/` says the same with its name. It is written for each half that is made or read, so halves of earlier releases get one too. A mend is still checked against the half's hash.

**Test.** TestAHalfIsMendedThoughItsLabelIsWhatWasDamaged.

**Cost.** One empty file for each half. A label that was damaged before the upgrade has no note, and its file must be deleted by hand: see TestAHalfIsKnownWhateverIsLeftOfItsFile.
