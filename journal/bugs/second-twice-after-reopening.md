# After a reopening during a split, the export had one second twice

**Found by** an outside test of takeovers.

**How it showed.** The first origin was cut off while the broadcast was ended and reopened at the backup.

**Cause.** A reopening uses up a number, so the two counted one place apart. The join went by place, and refused the chunk with the same pictures.

**Fix.** Equal pictures within half a second are twins, whatever their places.

**Test.** A case of TestTheShowIsWhatWasOnAir.

**Cost.** None.
