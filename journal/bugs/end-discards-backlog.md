# An end discarded what a late source had made on air

**Found by** a review of the encoders.

**How it showed.** An encoder's line stalled for 12 s, and the operator ended the broadcast while it caught up. Six seconds from before the end were in no export, and `chunks_lost` was 0. A reopening discarded every late chunk that was dated before it, even those from before the end.

**Cause.** After the end every chunk was dropped, and after a reopening every chunk with an earlier date. A date could not simply be trusted instead: after a pause of the camera's clock it is too early, and video from the time off air would be published.

**Fix.** The origin remembers the times off air, and each chunk says why it is late. If it was held up in transit, its date decides whether it was on air. If the source's clock lost the time, its arrival does. Where the two disagree and the reason is not yet known, the chunk waits for up to 24 s. After that, what came on air is archived, and what came off air is counted as lost. See [the design](../source-time.md).

**Other options and wrong turns.** A verdict at each chunk's start fails for the first chunk after a stall, which shows nothing yet. Counting everything as lost would raise a false alarm at every end with a slow clock.

**Test.** TestWhatALateSourceMadeBeforeTheEndIsArchivedOrCounted, TestALateChunkThatTheEndInterruptsIsArchived, TestAReopeningLosesNothingOfALateSource and TestLatenessIsExplainedTrulyOrNotAtAll.

**Cost.** The chunk that the end falls into is still not kept. An encoder that queues its own input looks like a slow clock, so a reopening airs what it had queued. Chunks that are waiting when the origin is stopped are lost, and counted at its next start. A slow clock on a nearly full line looks like a line that is too slow, and is judged by its dates.
