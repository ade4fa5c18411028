# A card that lost contact for 2 s stopped the recording

**Found by** an outside test of sending from the field.

**How it showed.** The card was mounted again, and the sender wrote nothing more to it. Ctrl-C then lost 23 s.

**Cause.** The writer kept trying a file that had been open while the drive was away.

**Fix.** After any failed write it opens the file again, and writes the same bytes from the start.

**Test.** TestRecordingGoesOnAfterTheCardHasLostContact.
