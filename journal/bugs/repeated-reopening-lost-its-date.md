# The replay lacked the first seconds after a reopening on a slow clock

**Found by** the simulator's schedule 70905, in about 1 seed of 15.

**How it showed.** The backup ended the show and was frozen. The first origin, with a new disk and a clock that was 45 s slow, reopened it. Its chunks of the next 2.4 s were left out as off air.

**Cause.** The reopening had a lower version than the end. When the two met, its origin saw that it had come later and repeated it, but with the date of that moment.
Until then it also carried the end out, which took its waiting chunks out of the archive's queue.

**Fix.** A repeated end or reopening keeps its date, and only its version is new. If the clocks have met, a reopening is repeated before the end is carried out.

**Tests.** TestAReopeningThatIsRepeatedKeepsItsDate and TestTheReplayHasTheFirstSecondAfterAReopening

**Cost.** None.

**What stays unknown.** If keepers bring the end first, the origin cannot tell which came later, and stays off air until it meets the other. Chunks that still waited for keepers are then kept in `archive/maybe-on-air`, and counted.
