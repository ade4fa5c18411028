# An export of a span did not name chunks that may be from off air

**Found by** reading the code, after exports were made to begin at a keyframe.

**How it showed.** In a test, the file had such a chunk before `--from`, or as a late second between two live numbers, and no note named it. The exit status would have been 0. It was not shown on the real programs. Chunks that are known to be from off air are never listed, so no export had those.

**Cause.** The doubts were cut by the span's numbers, while the file also has the chunks back to a keyframe, and late ones by their times.

**Fix.** `export` names exactly those doubted chunks that the file has. Those that it leaves out are picked by the same function as the file's chunks.

**Test.** TestAnExportNamesEachOfItsChunksThatMayBeFromOffAir

**Cost.** None.
