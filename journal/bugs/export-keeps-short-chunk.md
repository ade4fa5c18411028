# After Ctrl-C, the export had a short chunk where viewers had the whole second

**Found by** an outside test of the fixes to the origins.

**How it showed.** The origin with the earlier feed was stopped within a chunk that had no keyframe. Viewers got that second whole from the backup. The export lacked 0.4 s of it, and said nothing.

**Cause.** The short chunk counted as the whole one's twin, with the same worth. The preference for changing origins at a keyframe then kept the short one.

**Fix.** A last chunk whose print differs from its twin's is worth less than the twin, by more than a keyframe is worth.

**Test.** TestTheShowTakesTheWholeChunkForAShortOneEvenWithNoKeyframe.

**Cost.** The show changes origins between keyframes there, as it does for viewers.
