# A pause moved by a second

**Found by** TestPagesGoBackAndReturnInEveryBrowser in CI, where Firefox went on 1.1 s before the frame at which it had stopped. That run left no more than this figure.

**Cause.** A long pause hands the video to the past, and the frame was passed on as a date. A chunk is dated when it reaches the origin, so after a stall of the encoder several have nearly the same date.
A date inside the second of them then also lies inside the first, and the player took the first. With dates squeezed on purpose, the pause moved by 958 ms in Chromium. That this was CI's cause is an inference from the size of the step and the busy machine.

**Fix.** The frame is passed on as its chunk and a place in that chunk.

**Test.** TestAPauseHoldsItsFrameThoughChunksCameInABurst. The test in every browser is unchanged, and now runs with nothing beside it, as its comment had always said.
