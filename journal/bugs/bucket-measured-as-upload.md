# An upload of 0.5 Mbps was measured as 38

**Found by** an outside test of the whole system.

**How it showed.** Behind a shaper with a bucket of 16 kB, a viewer kept being given children, and the console counted slots that did not exist.

**Cause.** The shaper released the probes in the trains in which they were sent, 100 ms apart. The partner closes a round after 90 ms of quiet, so it timed one train: five probes in 5 microseconds.

**Fix.** If most of a paced round is still to come when it is closed, the quiet counts as part of its time. The real programs now measure 0.5 Mbps.

**Cost.** A line that stalls for over 90 ms early in a round gets a low figure, until it is measured again.

**What did not work.** The first guess, from reading, was that lost probes were ignored. A log of the rounds showed that they were late, not lost.

**Test.** TestAShapersBucketIsNotTakenForTheLinesRate.
