# A blackout of any length counted as 8 s

**Found by** an outside test of the operator's tools.

**How it showed.** The origin dropped every second for 40 s. The console said "Dark 0%" throughout, and the report had 32 of 160 s.

**Cause.** A viewer gave seconds up only when its newest slice was old, and the origin's empty slices kept that fresh. The gap that came afterwards was cut to the 8 s that a viewer may find at once.

**Fix.** A viewer also gives seconds up once the stream has gone on for 8 s with neither a chunk nor word of a pause. That goes by time, because the small picture's empty slices do not count chunks on. A gap that a pause or an end follows is counted too.

**Test.** TestSecondsThatTheOriginDropsAreDarkWhileThatLasts

**Cost.** None.
