# The program's page said "Live" over the exposure before

**Found by** a trial on real clients, with exposures of 12 s and steady sound. The page said "Live, 0.2 s from the source" over a picture that had reached the viewer 12 to 19 s before.

**Cause.** A slow camera's sound travels with the next picture. hls.js gives a segment's date to its earliest track, which was that sound, so the page took every position for one exposure newer than it was.

**Fix.** The page gives the date to the segment's first picture. It asks hls.js only about positions that the video does not hold. In the same trial, no picture under "Live" had then been at the viewer for over 8 s.
The replay's "Shown live at" comes from the same place.

**Test.** TestThePageDatesALongExposureByItsPictureAndNotByItsSound.

**Cost.** With long exposures the page says "Behind" for more of the time, which is true.

**A regression.** The page then found itself an exposure late, and loaded its player afresh: 7 times in 56 s with exposures of 7 s, each with 0.15 s of blank video.
That load was what brought the new picture, since the playhead stood where the sound ends, just short of it.
The page's segments now have such a picture 4 s sooner, which is the furthest that the page plays from the end of its sound. With 1 s it still loaded afresh once in a minute of 7 s exposures, and with 2 s once at 12 s exposures.
With 4 s it did not in two minutes at 5 s and at 12 s, except once at the second picture of a show. The test is TestTheLivePageKeepsItsPlayerFromOneLongExposureToTheNext.
