# Each viewer of an older release counted as 65,536 people

**Found by** an outside test of upgrades.

**How it showed.** An origin was upgraded while two viewers still ran the sixth release. The console said that 131,072 were behind, and the event's report kept that.

**Cause.** Only an `Ask` named its version. A former child reconnects without asking, and a count had gone from four bytes to three.
The same was about to happen again: the bulletin's layout had changed since 7f95fef8, and both called themselves version 6.

**Fix.** The version is part of the handshake's prologue, so two versions get no keys and read none of each other's messages. The viewer then asks, and is told to upgrade. The version is now 7.

**Tests.** TestNoLaneOpensBetweenTwoVersions. TestWhatThisVersionHasSentKeepsItsMeaning reads stored samples of every message, and fails if one means something else while the version is the same. With samples from 7f95fef8 it named five messages.

**Cost.** Programs of 7f95fef8 must be upgraded together with the origin. They would otherwise have misread which classes are short of room.
