# `export` and the Archive page had part of a second twice where two origins' chunks alternate

**Found by** TestEveryReplayHasEachPictureOnceIfTwoOriginsShareNoCut, on a busy machine.

**How it showed.** The export had 171 pictures of 150, and exited with 0. The Archive page played as much too long.

**Cause.** The show leaves out a chunk whose pictures are all in its neighbours, if the counts and the dates both say so. A stall of about 0.3 s makes the dates disagree, and the chunk stays.
With pictures 10 to 20, 17 to 27 and 20 to 30, both trimmed the second chunk to begin at 20. They then looked for the third's keyframe only after the first picture of that rest, and played it whole.

**Fix.** The splicer compares a chunk with all the pictures of the last. The Archive page's replay leaves out a lone chunk whose neighbours meet.
`export` also leaves out a chunk that lies wholly within the last, which it wrote again if that began at a keyframe.

**Rejected.** The show could go by the counts alone. But an origin whose feed has lost frames gives the same counts and dates as a stall, and the chunk between would then be the only one with some pictures. Players read the pictures, so they can tell.

**Tests.** The last three cases of `recut.Takeovers`, in TestASpliceGoesOnWithinAChunkThatTheOtherOriginCutElsewhere and TestAReplayKeepsASecondThatTheOtherOriginGaveBetweenKeyframes. They gave 111, 108 and 102 pictures of 90.

**Still open.** The page that needs no install plays a chunk again if it begins at a keyframe and lies wholly within the last. The show keeps such a chunk only if a stall has moved its date.
TestAFeedHasEachPictureOnceWhereTwoOriginsCutDifferently expects that failure: three seconds play for 3.4 s.
It goes away if `Splicer.AddLive` returns nothing for another origin's chunk that `liesWithin` the last, with that function moved to a file that the page compiles.
But the page's first download then grows from 839,636 to 840,122 bytes, and its limit is 840,000. Live players use `AddLive` too, and the small picture would be held until its next keyframe, so the check belongs in the replay alone.
