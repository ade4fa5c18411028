# When a split healed, viewers played a second twice or lost one

**Found by** an outside test of splits, in which the encoder's line to one origin also broke for 5 s.

**Cause.** The break cut one second into two chunks, so that origin's places ran one ahead. Viewers believe places over dates that are under 1.5 s out, since one feed may be that much later. From places and dates alone, the two faults look the same.

**Fix.** Where the place and the date give different answers, the viewer compares the chunk's pictures with those that it played last.

**Not chosen.** Believing the dates would repeat or skip a second at each takeover between feeds that are 0.5 to 1.5 s apart and not yet measured. Skipping numbers at a break, so that places are never just one out, would report gaps where nothing is missing.

**Test.** TestAViewerThatChangesOriginsPlaysEachSecondOnce. On real processes, no viewer repeated or lost a second at the meeting, with the break at either origin.

**Cost.** A viewer keeps its last chunk in memory, and hashes two chunks at such a change of origins. If both faults come together and the two origins also cut that second differently, a part of it can play twice.

The two origins' counts for gateways [drift apart in the same way](gateway-repeats-numbers-after-split.md).
