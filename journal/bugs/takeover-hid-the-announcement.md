# Viewers lost the announcement for a moment at a takeover

**Found by** an outside check of the record. The release has it too.

**How it showed.** For about 0.2 s, `/status` had no title, markers or announcement, mostly at viewers of the small picture.

**Cause.** The small picture repeats the notes that the full one has signed. A run that begins with a chunk signs its first notes only after that chunk, so the small picture began with empty ones.

**Fix.** Until then it takes the notes that the full picture is about to sign.

**Test.** TestTheSmallPictureHasTheNotesBeforeARunsFirstChunkEnds

**Cost.** None.
