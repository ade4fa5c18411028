# With B-frames, one short chunk stopped the small picture for 10 s

**Found by** an outside test with unusual video.

**How it showed.** With open GOPs, or a frame rate that changes, ffmpeg made no picture or crashed.

**Cause.** The first picture was sought at a time after the last one of the input.

**Fix.** The last picture stands in for it.

**Test.** TestAChunkThatEndsBeforeItsKeyframesDelayIsEncoded

**Cost.** None.
