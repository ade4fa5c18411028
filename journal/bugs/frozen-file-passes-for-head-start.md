# A file that was sent without `-re` skipped up to 74 s after a freeze of the origin

**Found by** an outside test of the fix for head starts. The bug was older than that fix.

**How it showed.** A file of 8 Mbps filled the origin's room, and the origin froze for 5 s. Viewers then got a gap of 36 to 74 s.

**Cause.** From reading: the freeze made the wait leap, and it then stood level for long enough to pass for a live encoder's head start.

**Fix.** An encoder that the origin makes wait shows no pace of its own, so it has no head start.

**Test.** TestAFileThatFillsTheOriginsRoomHasNoHeadStartAfterAFreeze, which failed without the fix.

**Cost.** None.
