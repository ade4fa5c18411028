# With ffmpeg 6 and 8, a slow camera had no moving small picture

**Found by** an outside test with other versions of ffmpeg.

**How it showed.** The status said "ffmpeg made 9 of 8 pictures".

**Cause.** Those versions add pictures to fill the length that the last one had before it was given a new time.

**Fix.** A second `fps` filter gives each picture its new length.

**Other options and wrong turns.** Dropping the surplus would have hidden pictures that were added in the middle.

**Test.** TestEachSmallChunkShowsItsOwnSecond, with such an ffmpeg in PATH

**Cost.** None.
