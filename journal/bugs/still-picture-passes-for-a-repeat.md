# A title card's seconds were taken for each other

**Found by** an outside test of two origins, with a still picture and a commentary.

**Cause.** A chunk's print covered only its pictures, and x264 repeats a still picture's bytes exactly: every 2 to 16 s, by its settings.

| How it showed | Fix |
| --- | --- |
| With feeds 3 s apart, the card said "ready". A takeover gave 4 s twice, and the hand-back lost 7 s for viewers and 4 s for the archive. The later origin had matched chunks that were a whole period too early. | The upper half of the print that two origins exchange now stands for the sound. It must be equal too, wherever either origin has lately had the same pictures twice. |
| The backup was started after the first origin had died. `export` and the replay took both runs for one stretch that was signed twice, and left out 12 s of commentary without a word. | Pictures that one run has twice, and those between them, no longer show where two runs overlap. Such chunks are twins only by their place, or by dates under 0.5 s apart. |

The first fix still lost a whole run if the encoder was started again with the same card: its first seconds come once in each run, and lined the two up. So looping pictures no longer count towards an overlap of clocks that are far apart.

**Not chosen.** Hashing all of the sound into every print. MPEG-TS holds sound back for up to 350 ms, so two origins may divide it differently among the same chunks of pictures, and would then never be in step.
For that reason the print takes only a chunk's largest frame of sound, and the catalogue's print is unchanged.

**Tests.** TestALaterFeedOfAStillPictureIsPlacedByItsSound, TestMovingPicturesArePlacedWhateverTheirSound, TestSoundChangesOnlyTheUpperHalfOfAFingerprint and five cases in TestTheShowIsWhatWasOnAir.
On real processes the viewer and the export had every second once, at 24 and 30 frames a second, and with either feed the later.

**Limits.** Seconds with the same pictures and the same sound, such as a silent card's, still cannot be told apart. A loop that neither run has played twice is [a case of its own](recording-played-again-cuts-replay.md).

**Cost.** A checksum of each frame of sound, and 128 prints in memory. If two origins on different clocks really were on air together with a still picture, the replay now has that stretch twice. None of this was measured.
