# The Archive page's replay stopped at a pause in ffmpeg's pictures

**Found by** a trial of the pages.

**How it showed.** ffmpeg, with B-frames, got no pictures for 5.5 s while the sound went on. The replay held the last picture for 12 s and played the rest 4.7 s late, or stopped at 13.1 s for good.

**Cause.** With B-frames, two pictures from after the pause are decoded before it. Where the chunks end among those decides which of three faults shows.

| Fault | Fix |
| --- | --- |
| Those two pictures bring the pause's sound, and the hole in the times of decoding follows them. `closeHole` looked only before a segment whose sound leads. Chromium dropped the pictures from the hole to the next keyframe. | It also looks if the chunks' times are 1.25 s apart, or if it has read the chunk before anyway. |
| hls.js takes a segment to end where a picture's time and length add up to most. Around a pause that is one pause too late, and it moved the following segments there. | `pauses.js` corrects the times of such a segment before hls.js goes by them. |
| After a seek into the pause, the video had no picture for that time, and hls.js loaded the same segments again and again. | The page goes on from the pause's end. |

The trials showed a fourth, which needs no pause. A last chunk of two pictures had sound only until they were decoded, so the replay never ended. Its silence now lasts until they have been shown.

**Wrong turns.** Each was tried in Chromium, on shows of 24 s.

| The segment is said to span | Result |
| --- | --- |
| Up to its last picture | If a chunk of two pictures follows, hls.js moves that by 5.7 s, and the replay stops. |
| Only its times of decoding | hls.js chooses the next segment by how much the video has, and left out five. The show ended at 19.3 s. |
| Up to its first picture from after the pause | Right in 11 of 12 places. It fails if the next chunk has the pause's sound. |
| The same, but no further than the playlist says | Chosen. Right in all 12, for pauses of 0.9 to 18 s. |

**Tests.** TestTheArchivePageHoldsAPauseInThePicturesForItsOwnLength and TestTheLastSegmentHasSoundUntilItsLastPictureIsShown

**Cost.** A seek into such a pause can skip the rest of its sound. The page changes a segment's times inside hls.js, so a new version of that must pass the first test.

**What stays open.** On a machine with a load of 150, 2 of 40 starts within the pause ended at 19 to 20 s of 24. It was not traced whether the pause was dropped from the bar or pictures were left out.
All 40 plays from the beginning were right. After a start within the pause, the test checks only that the replay does not stop.
