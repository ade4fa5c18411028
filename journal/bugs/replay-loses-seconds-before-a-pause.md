# The Archive page's replay never showed the seconds before a pause in the pictures

**Found by** a trial with real clients. An encoder with B-frames sent no pictures for 6 s while its sound went on. In Chromium, the 6 s before that pause were never shown, and the page said nothing.

**Cause.** The pause's sound comes in the segment after it. hls.js moved that segment back until its pictures joined the earlier ones. Its sound then overlapped what had come before, and Chromium removed that.

**Fix.** The page gets the segment as VLC already did: its first picture is decoded when the last one ends, and shown at its own time. So hls.js finds no hole, and moves nothing.

**Test.** TestTheReplayGivesThePageNoHoleWhereTheEncoderDroppedPictures. The trial that had found it passed in Chromium and Firefox, with pauses of 3 and 6 s, and without B-frames.

**Cost.** For a segment whose sound begins well before its picture, as with long exposures, the viewer also reads the chunk before.
