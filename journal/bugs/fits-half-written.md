# A half-written FITS extension was archived for good

**Found by** an outside test that imitated what users of other programs have reported.

**How it showed.** A `.fz` file, or one with its image in an extension, was added while its writer paused.

**Cause.** Only the first unit's size was compared with the file's, and that unit is empty in such files.

**Fix.** Every unit is followed to its end, and those that `NEXTEND` or an empty first unit with `EXTEND` announce must be there. A gzip file must end with a size of whole blocks.

**Other options and wrong turns.** Unpacking a whole gzip file at each look would be exact, but costs seconds for each frame. The last four bytes miss one half-written file in 2,880.

**Test.** TestAFileThatEndsInAnyUnitIsUnfinished

**Cost.** A new gzip file that is not padded, or holds over 4 GiB, waits 15 s.
