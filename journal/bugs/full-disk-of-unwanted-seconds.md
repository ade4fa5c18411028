# A sender whose disk was full of unwanted seconds never exited

**Found by** an outside test of sending from the field.

**How it showed.** A drop during a break filled the disk. No second could be set aside, so none was ever settled.

**Cause.** Setting a second aside wrote a playable copy first.

**Fix.** The second version of a second's file keeps its checksums in boxes that players skip. So it plays as it is, and is set aside by renaming it. When a write finds the disk full, the oldest unwanted second is deleted, and `send-made-room` says so.

**Other options and wrong turns.** Deleting the file before writing its copy needs no new format, but a crash in between loses the second.

**Test.** TestDatesAloneDeleteNoPicture and TestTheOldestUnwantedSecondsMakeRoomForTheRecording. TestTapesOfTheFifthReleaseOpenWhole has the old format.

**Cost.** A new format, with 9 more bytes for each picture.
