# Played seconds died with the first origin's disk, though the backup had had them

**Found by** an outside test of known losses.

**How it showed.** While all keepers were off, the first origin lost its disk. The 14 s that waited there were lost.

**Cause.** An origin that stands by gets each signed chunk, and kept none.

**Fix.** It keeps each that is not soon archived, in `followed/`. It deposits them once it acts and the other does not answer, or once the other has reported their loss.

**Test.** TestTheBackupArchivesWhatWaitedOnADiskThatHasDied.

**Cost.** While keepers are off, the backup needs as much disk as the first origin. It has no chunk that viewers did not get.
