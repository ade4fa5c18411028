# A note to turn the picture squeezed the small one

**Found by** an outside test with unusual video.

**How it showed.** 160x96 became 96x160, and was not turned.

**Cause.** ffmpeg took the size from the one frame that it turned.

**Fix.** It is told to turn nothing, as browsers do not.

**Test.** TestANoteToTurnThePictureDoesNotSqueezeIt

**Cost.** None.
