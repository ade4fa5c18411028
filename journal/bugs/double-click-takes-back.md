# A double click took an announcement back

**Found by** an outside test of the console in a browser.

**How it showed.** Viewers never saw "Glasses ON now". A double click on "Change the rate" restored the old rate.

**Cause.** The first click emptied or reset the field, and the second sent that.

**Fix.** Every form ignores the second click of a double click, and any press while its answer is awaited. For a second after the answer it also sends nothing that the page itself has put into a field, which covers a key that is held.

**Test.** TestADoubleClickSendsEachFormOnce.
