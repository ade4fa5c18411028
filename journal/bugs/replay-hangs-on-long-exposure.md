# The browser's replay hung at an exposure of over 15 s

**Found by** a trial with real clients. With exposures of 18 s and sound, the replay stopped for good after the first.

**Cause.** The page fetched nothing more while its pictures ended over 15 s ahead of the playhead. But the playhead could not enter the newest picture, whose sound was in the next chunk.

**Fix.** The 15 s count to the start of the newest chunk. The live page had the same mistake in what it keeps, and could drop an exposure of over 20 s that it had yet to play. That counts from the start too.

**Test.** TestTheBrowsersReplayGoesPastAnExposureThatIsLongerThanItLoadsAhead. The change to the live page has no test of its own.

**Cost.** The page holds one more chunk.
