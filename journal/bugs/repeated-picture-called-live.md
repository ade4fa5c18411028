# A page said "Live" over a repeated picture that was up to 24 s old

**Found by** an outside test of the pages in real browsers.

**How it showed.** In three ways: after a reopening between keyframes, on a thinned picture with rare keyframes, and back from a cut.

**Cause.** The origin and the viewer both repeat a picture under each new chunk's date, and the page went by that date.

**Fix.** The page knows a repeat by its bytes, in the one place through which every segment passes, and gives it the date of the last real picture.

**Other options and wrong turns.** A date in the chunk would have changed a format, and missed the repeats that viewers make. The first try looked for the wrong first byte of the unit, which the test showed.

**Test.** TestAPageDoesNotCallARepeatedPictureLive

**Cost.** A thinned picture with rare keyframes now says "Behind" for part of the time.
