# `add --watch` took a long capture for a temporary file

**Found by** an outside test of cards in the field.

**How it showed.** A video grew for 20 s and was moved away 2 s after its end. It was reported as skipped, and the exit was 0.

**Cause.** The 5 s were counted from the file's last change.

**Fix.** They are counted from when it was first seen, under any name and at any size.

**Test.** TestAWatchAccountsForEachFrameWhileItsLineIsDown

**Cost.** A capture program's scratch file that grows for over 5 s and is deleted now counts as failed, unless it is excluded.
