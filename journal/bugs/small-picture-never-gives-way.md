# A viewer with a full place went on showing the small picture

**Found by** an outside test of the tree.

**How it showed.** With a still scene and a longer path for the full picture, the viewer said `lost-place` for good.

**Cause.** Each small chunk was shown at once, so each full keyframe was refused as already shown.

**Fix.** While the full picture plays and is not at risk, a small chunk waits for the full one of its second. It is shown if that is no keyframe, or when it has a second left.

**Cost.** The picture stands still once, for as long as the full picture trails the small one.

**Test.** TestTheScreenAccountsForEveryNumberOnce.
