# Unfinished entries beyond a checkpoint's list counted as archived

**Found by** a reading of the stated bounds.

**How it showed.** With over 256 unfinished entries, the other origin counted the rest as archived.

**Cause.** A full list was taken for a complete one.

**Fix.** After a full list, no later entry counts yet.

**Test.** TestNoEntryCountsThatACheckpointHadNoRoomToCallUnfinished.

**Cost.** The count is too low meanwhile.
