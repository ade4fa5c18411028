# One late slice cost a viewer six chunks

**Found by** the same study as [the copies](copies-fill-the-line.md).

**How it showed.** A viewer that was 6.5 s late reported a gap of five or six chunks, although it held nearly every slice of them.

**Cause.** It skipped to the chunk of whichever slice came next, which was the newest, and its parent jumped to live.

**Fix.** It gives up only the chunks that cannot be whole in time. It goes on with the first of which it has a slice under 5.5 s old.
If it has none, it names a time 4.5 s back, and a parent starts at the first chunk after that.

**Tests.** TestOneMissingSliceCostsOneChunk and TestAViewerThatGivesUpAsksForWhatItCanStillPlay.

**Cost.** After a gap, the viewer is about 5 s late until it has caught up. On a line that stays too slow, gaps are shorter and more frequent.

**Tried.** Ages of 6 and 5.7 s changed the chunks lost in `relays-restart` by under 2%.
