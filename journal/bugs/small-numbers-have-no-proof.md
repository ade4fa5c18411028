# A viewer of the small picture played nothing after the origin had moved back from a spare

**Found by** an outside test of the tree.

**How it showed.** It dropped every chunk as too low, and said "live".

**Cause.** An origin moved past numbers only on a proof from the full picture, and the viewer saved none from the small one.

**Fix.** The viewer saves and shows either picture's proof, and both roots take it. The small player knows what an earlier process played, so it is not live on lower numbers.

**Test.** TestAnOriginMovesPastNumbersThatOnlyTheSmallPictureShowed.
