# The seconds in `not-wanted/` could not be played

**Found by** an outside test of sending from the field.

**How it showed.** With keyframes 2 s apart, no player opened the joined files in one case of two.

**Cause.** Only a second that begins with a keyframe had the decoder's settings.

**Fix.** Every second's file has them.

**Test.** TestAnUnwantedSecondWithNoKeyframeHasTheDecodersSettings.

**Cost.** About 1 kB a second. The pictures before the first keyframe still need the second before them, which is in the archive.
