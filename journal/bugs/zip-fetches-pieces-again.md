# A ZIP file of small frames cost keepers many times its size

**Found by** an outside test in a browser.

**How it showed.** It used seven times its size of the keepers' caps.

**Cause.** Each file had a reader of its own, which fetched the whole piece around it.

**Fix.** One reader goes from file to file, and keeps its last piece.

**Test.** TestAZIPOfSmallFilesFetchesEachPieceOnce

**Cost.** None.
