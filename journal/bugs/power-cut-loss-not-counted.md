# Seconds that a power cut took were not counted

**Found by** the project's own tests.

**How it showed.** With a disk that was slow or took no writes, and no keepers, a power cut lost seconds that viewers had played. `chunks_lost` stayed 0.

**Cause.** Only the disk was asked what had been shown.

**Fix.** A viewer that returns shows the newest signed slice that it has. The origin counts the numbers between the last chunk that it knows of that run and that slice, and marks them on its disk.
It first waits 45 s for keepers to supply them, and for as long as three hosts that may have archived them are unheard. A chunk that turns up later is taken off the count.

**Tests.** TestSecondsThatAPowerCutTookAreCountedWhenAViewerReturns and TestSecondsThatOnlyViewersKnowOfAreCountedAsLost.

**Limits.** The seconds are [still lost](../what-an-origin-cannot-know.md). The count is a lower bound: nothing is counted if the source was idle at the cut, since numbers may then have been used up by no chunk,
and at most one second if nothing is known of the whole run. A broadcast that has had two origins is left to their reports.

**Cost.** The count comes 45 s or more after the restart. It takes one search of the catalogue for each new slice that viewers show, and an empty file for each lost second, which were not measured. A number that a source used up with a broken chunk just before the cut also counts as a lost second.
