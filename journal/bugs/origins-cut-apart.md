# After a few cuts, two origins cut one stream into different chunks

**Found by** a separate check of the core, with two telescopes that had a keyframe every 2 s.

**How it showed.** After eight cuts the Backup card blamed another source, and a takeover lost or repeated up to 2 s.

**Cause.** Chunks are made longer while short ones have run ahead of one a second. Each cut added to that debt, by another amount at each origin.
With keyframes on whole seconds a longer chunk repays nothing, because the next is cut short, so the difference lasted.

**Fix.** A break or a stall clears the debt, and no chunk is made longer while keyframes come on whole seconds.

**Test.** TestTwoOriginsCutAlikeWhateverTheyHadBefore.

**Cost.** None. With keyframes that are not a whole number of seconds apart, the ends of chunks still depend on when an origin's feed began. The Backup card then says so.
