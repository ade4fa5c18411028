# A power cut could lose a chunk that viewers had played

**Found by** the project's own records. The chunk was not counted as lost either.

**Cause.** Its last slice went out once the system had the bytes, before the sync.

**Fix.** The last slice now waits for the sync too, within the same 0.1 s.

**Test.** TestAChunkOutlastsAPowerCutBeforeViewersCanPlayIt.

**Cost.** Each chunk's last slice is later by a sync of the file and its folder. For 250 kB on a busy build machine that was 2.4 ms at the median and 21 ms at most, in 100 tries.

A disk that needs over 0.1 s, or takes no writes, still leaves the chunk in memory alone, and the next start [says that its losses are unknown](../accounting-for-seconds.md). Only stopping the show for the disk could close that, and the show is promised to go on. The same holds for a disk that is lost before any keeper has the chunk.
