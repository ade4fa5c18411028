# After a gap, `export` skipped a keyframe that lay inside a chunk

**Found by** an outside check of the clients' record.

**How it showed.** With keyframes 1.4 s apart, `export` lacked 21 frames after four of five reopenings. It said that they could not be decoded, which was untrue.

**Cause.** Only a chunk that begins with a keyframe has the decoder's settings, so `export` waited for one.

**Fix.** It holds the chunks from such a keyframe on until the next one with settings. If no break lies between them, those settings are theirs too.

**Other option.** The settings from before the gap need no waiting, but the encoder or the telescope may have changed within it.

**Test.** TestAnExportGoesOnAtAKeyframeInsideAChunk

**Cost.** Up to 16 chunks wait in memory. If a break or a gap comes first, they are still left out and named. The replay is made of whole chunks, and still goes on where viewers did.
