# Screens that saved data each fetched a copy from outside

**Found by** an outside test of the tree.

**How it showed.** Nine of twelve did, which overfilled a line of 4 Mbps.

**Cause.** A building carried only the picture that its head played.

**Fix.** A hello now says whether the subtree wants the small picture. Each screen on the way up then joins that tree, and only the head fetches it. A screen whose parent has not brought it within 2.5 s fetches it by itself.

**Cost.** One more byte in each hello. Older programs skip it.

**Test.** TestAScreenThatSavesDataAsksItsBuildingFirst and TestAScreenPassesOnItsChildsWishForTheSmallPicture. In Chromium, TestTabsThatSaveDataShareOneSmallCopy counts 0.9 copies for three tabs, and 3.0 at 19e39266.
