# Two origins cut one stream differently if its keyframes were not whole seconds apart

**Found by** a test of the schedule, after an outside test of takeovers.

**How it showed.** With a keyframe every half second, two origins that had connected at different times never made the same chunks. A takeover then skipped or repeated a second.

**Cause.** Where a chunk ends depends on where the last began, and on the debt that short chunks have run up. Only whole seconds between keyframes bring two origins' states together.

**Fix.** While there are two origins, a checksum of each keyframe makes some of them anchors, about one in 11 s. Both origins begin a chunk there, and set the same debt.

**Other options and wrong turns.** Anchors by timestamp fail where each connection counts from zero. A grid of whole seconds cannot hold both keyframes of a 1.5 s interval without a chunk of 1.5 s. Nudging the standby's phase cannot find the other's debt.

[Keyframes that are over 2 s apart](out-of-step-after-ready.md) are now all anchors.

**Test.** TestTwoOriginsCutAlikeWithKeyframesBetweenWholeSeconds, with 14 patterns of keyframes.

**Cost.** With two origins and such keyframes there are up to 12% more chunks than seconds. The origins are in step only from the first anchor, which the Backup card shows. A still picture whose keyframes are all the same may have no anchor.
