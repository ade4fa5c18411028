# New headers at each keyframe chopped the small picture's sound

**Found by** an outside test with unusual video.

**How it showed.** It had a hole every second.

**Cause.** Each break dropped the two frames of sound that wait for the next chunk.

**Fix.** They are kept if the sound itself goes on.

**Test.** TestNewHeadersForThePictureCostNoSound

**Cost.** None.
