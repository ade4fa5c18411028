# Damaged pictures were left out and not counted

**Found by** reading the ingest.

**How it showed.** One flipped bit in a keyframe's header cost 30 pictures. There was a warning, but nothing counted as lost, so a sender exited with 0.

**Cause.** A hole in the timestamps counted as lost only after lost packets.

**Fix.** It also does after a picture that could not be used.

**Test.** TestAFlippedBitInAHeaderCostsOnlyItsSecond

**Cost.** None. Damaged pictures at the very start or end of a connection leave no hole, and still bring only the warning. A damaged start code hides one picture, which looks like one that the camera has dropped.
