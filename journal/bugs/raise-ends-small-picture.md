# A raise of the rate switched the small picture off without asking

**Found by** an outside test of the tree.

**How it showed.** Viewers on slow lines lost their only picture.

**Cause.** The check counted only places in the full picture.

**Fix.** It also asks if the origin's upload would have no room left for the small one.

**Test.** TestARaiseThatEndsTheSmallPictureAsksFirst.
