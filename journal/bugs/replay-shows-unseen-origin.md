# The replay dropped what was on air, for video that nobody saw

**Found by** an outside test of the operator's tools.

**How it showed.** The first origin was cut off but still fed. When it came back and archived its chunks, `export` lost the 24 s that the backup had shown, and gave the other telescope instead.

**Cause.** Of two runs that overlapped, the replay kept the one with more chunks.

**Fix.** A chunk says whether anybody was given it, and the replay prefers those that were. If both sides had viewers, `export` says how many chunks it left out. See [the design](../what-was-shown.md).

**Test.** TestTheShowIsWhatWasOnAir, TestAChunkThatNobodyIsGivenSaysSo.

**Cost.** An entry is 7 bytes longer, and a browser's list has 7 bytes for each chunk where it had 3.
