# A viewer shunned the only free place for 20 s

**Found by** an outside test of a server that returns from an outage to an origin with two places.

**How it showed.** In 1 of 66 outages on real processes, the last viewer needed 20 s to play again. It starved as the origin's third child while the server had a free slot.

**Cause,** inferred from that time and then reproduced in a transcript. A viewer avoids a peer for 20 s if it grants a place and does not deliver, as a server that has only just returned may do.
It kept to that even when its parent told it to go and no other place existed.

**Fix.** A viewer in need that has been told to go, and has nobody left to ask, avoids such peers for only 3 s.

**Test.** The transcript move-to-the-only-place. A hundred simulated outages of the original kind did not show the fault even before the fix.

**Cost.** Such a viewer may try a hostile relay again every few seconds, while it has no other.
