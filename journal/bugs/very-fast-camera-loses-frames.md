# A drop lost frames of a camera with over 255 a second

**Found by** an outside test of the clients.

**How it showed.** At 300 frames a second, 45 were lost, and the sender exited with 0.

**Cause.** An entry counts a chunk's pictures up to 255, so the start of a second passed for all of it.

**Fix.** At that count, the print of the pictures must match too, and the replay takes the chunk that came late.

**Test.** TestTheStartOfAVeryFastCamerasSecondIsNotTakenForAllOfIt.
