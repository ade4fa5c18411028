# A half whose label was damaged before the upgrade kept its keeper from retiring

**Found by** the fix that gave each half a note.

**How it showed.** The keeper stayed stuck with one file that it could neither mend nor hand over.

**Cause.** Without label or note the file passed for an acknowledged shelf with no entry, which needs three proofs.

**Fix.** A damaged file with no entry that has a half's size, or is too short for one byte of data, is deleted when the owner takes the disk back. No promise rests on a half, and this one was claimed by nobody, so repair has already replaced it.

**Other options and wrong turns.** Mending it would mean cutting three halves of every large shelf until one has the file's name, which is the whole archive's traffic.

**Test.** TestAKeeperRetiresWithAHalfThatNothingNames

**Cost.** None.
