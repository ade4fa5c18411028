# A takeover just after a cut lost the new telescope's first seconds

**Found by** an outside test of takeovers.

**How it showed.** Viewers and the archive lacked up to a keyframe interval, and nothing counted it.

**Cause.** A cut ends a chunk short, some frames apart at the two origins. The prints differed, so the backup went by time, and passed over a chunk that began within half a second of the last.

**Fix.** A chunk that a break ended may differ without putting the origins out of step. If only the other origin made such a chunk, the backup counts one place on. That mended the archive, but viewers still asked to resume a second after the short chunk began. They now go by the part of the next chunk that they have.

**Other options and wrong turns.** Going by time with a smaller margin would not do, since viewers take a chunk that is dated so near for a repeat unless its place follows.

**Test.** TestATakeoverJustAfterACutShowsTheNewTelescopesFirstChunk and TestAViewerResumesAtTheChunkAfterAShortOne.

**Cost.** None.
