# A viewer that had to move drew on several peers for 10 s

**Found by** the simulator's checker, as `tree-misreported` in 3 of 500 schedules with poor lines. All three had this cause.

**Cause.** A parent told a child of the small picture to go, and went on feeding it. After 2 s the child's search became one in need. Such a search takes only a candidate that brings a new slice, or does so within 0.2 s of the parent's last. The old parent always came first, and the small picture pauses for most of each second. So the child tried one sound candidate after another, and shunned each.

**Fix.** While the parent that has asked for the move still delivers, a candidate need only keep up with it, as in any planned move.

A viewer also remembered only six senders besides its parent, so candidates that had sent nothing could push the old parent out of `also_from`. It now remembers up to 64, each for 4 s.

**Tests.** TestAViewerThatMustMoveTakesACandidateThatKeepsUp and TestCandidatesThatSentNothingDoNotHideTheOldParent. TestRandomSchedulesWithBothPictures no longer tolerates `tree-misreported`.

**Cost.** None was found.
