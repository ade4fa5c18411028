# The browser's replay stood still for good where pictures had been dropped

**Found by** an outside test of the pages.

**How it showed.** If the encoder had once dropped over half a second of pictures, or the show cut to a slow camera, the replay in the page that needs no install stopped there with no message. Firefox stopped at 0.7 s, and Chromium at 4 s.

**Cause.** The page stepped only over holes of up to 0.5 s, and took a wider one for video that had yet to be loaded. That is true only under hls.js, which loads whatever a seek asks for. This page loads in order.

**Fix.** The limit now applies only to the Archive page. The viewer's page, live or in the replay, steps over a hole of any width once it stands still at it.

**Other options and wrong turns.** Lengthening the picture before the hole would keep the sound, but its length is signed before the origin knows that the next is late.

**Test.** TestTheBrowsersReplayGoesOnWhereTheEncoderDroppedPictures

**Cost.** The sound during such a hole is skipped in that replay. It is in the archive and in `export`.
