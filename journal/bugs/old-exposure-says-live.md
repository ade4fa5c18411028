# The program's page said "Live" over the exposure before

**Found by** a trial on real clients, with exposures of 12 s and steady sound. The page said "Live, 0.2 s from the source" over a picture that had reached the viewer 12 to 19 s before.

**Cause.** A slow camera's sound travels with the next picture. hls.js gives a segment's date to its earliest track, which was that sound, so the page took every position for one exposure newer than it was.

**Fix.** The page gives the date to the segment's first picture. It asks hls.js only about positions that the video does not hold. In the same trial, no picture under "Live" had then been at the viewer for over 8 s.
The replay's "Shown live at" comes from the same place.

**Test.** TestThePageDatesALongExposureByItsPictureAndNotByItsSound.

**Cost.** With long exposures the page says "Behind" for more of the time, which is true.

**A regression that is open.** A separate check showed that the page now finds itself an exposure late, and loads its player afresh: 7 times in 56 s with exposures of 7 s, each with 0.15 s of blank video.
That load is what brings the new picture, since the playhead stands where the sound ends, just short of it. So the fix stays. TestTheLivePageKeepsItsPlayerFromOneLongExposureToTheNext is expected to fail.
