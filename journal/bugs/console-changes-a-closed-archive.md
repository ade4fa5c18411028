# The console moved the markers of a closed archive

**Found by** an outside test of the operator's tools.

**How it showed.** After the closing, `--at` gave another frame, and keepers disagreed while each called its list complete.

**Cause.** Only items were refused where entries are signed. Records all passed.

**Fix.** That place now refuses every record but revocations and replaced secrets, which change no list and must outlast a restore. The console refuses to mark.

**Test.** TestAClosedArchiveRecordsEachDecisionThatLeavesItsShowAlone and TestTheArchiveIsClosedOnlyOnceASenderHasDeliveredTheShow.

**Cost.** In a further show on a closed archive, keepers carry no decisions between the origins.
