# After a split, players decoded one telescope's frames on another's picture

**Found by** a separate check of the core, with a keyframe every 2 s and a cut on one side of a split.

**How it showed.** At the heal, `/live.ts` gave a second of pictures that no encoder had made.

**Cause.** A chunk of a later epoch with the next place was taken to continue the last one. After a split, equal places need not hold equal pictures.

**Fix.** A chunk without a keyframe carries a checksum of the pictures since the last one. A player goes on at another origin only if that is what it has decoded. A checksum of only the last picture would not do, since the frames of two still pictures can be equal.

**Test.** TestAPlayerGoesOnAtAnotherOriginOnlyWithTheSamePictures.

**Cost.** 19 bytes in each chunk that has no keyframe.
