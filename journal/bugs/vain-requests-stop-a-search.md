# A viewer stopped searching under a slow parent, because of requests that had been in vain

**Found by** the simulator's checker, as `not-back-in-time` in schedule 87.

**Cause.** Each request to a peer that has nothing newer puts a late viewer's search off by 2 s. The pause holds only while no request is out, so while the origin's line sagged, the viewer went on asking and the pause grew.
It was served later, all at once. For 8 s the viewer had four candidates and asked none, though the others had caught up and its own parent was 4 s ahead of it.

**Fix.** Such a long pause does not hold once the viewer is about to give seconds up, if its parent is 3 s ahead and its own line has room.

**Not tried.** A bound on the pause would be simpler. It acts in many more runs, and there was no time to measure it on overloaded computers, which the pause is for.

**Test.** TestRequestsThatWereInVainDoNotKeepAViewerUnderASlowParent

**Cost.** None was found.
