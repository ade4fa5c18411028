# The Archive page's replay left out seconds after a change of encoder

**Found by** a trial with real clients.

**How it showed.** An encoder with B-frames followed one without. Chromium never showed its first second, or two seconds with keyframes 2 s apart, and the page said nothing. Firefox lost a second at half of the restarts of one such encoder.

**Cause.** That encoder's sound begins 40 to 50 ms after its first picture is decoded. The browser so met a hole in the sound just after the keyframe, and dropped the pictures up to the next. This was inferred from the fix, not traced in the browsers.

**Fix.** The first segment after a break gets silence from before its first picture, as one without sound already did. The encoder's own sound keeps its times. Gateways make their segments in the same way.

**Test.** TestANewEncodersSegmentHasSoundFromBeforeItsFirstPicture. The trial that had found it then showed every second in Chromium, with keyframes 1 s and 2 s apart, and twice in Firefox.

**Cost.** A few frames of silence at each break.
