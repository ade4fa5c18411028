# A viewer blamed its own line for a lying parent's trickle

**Found by** `few-liars` on its own seed, once other changes had moved its timing.

**How it showed.** A viewer got 80% of the stream from overbooked relays for 8 s, and then 15% from one that had boasted of its slots. It stayed there for 10 s, and lost its chunks while a joiner was let in.

**Cause.** After 10 s of too little from three senders, a viewer blames its line, and tries another parent only every 10 s. It did so even though the line had just carried five times as much.

**Fix.** Those 10 s begin again, once, when the rate falls to a third of what has got through. In the same run the viewer then finds a parent in that second, and the crowd loses 3 chunks after admission in place of 23.

**Tests.** TestALineIsNotBlamedForFarLessThanItHasJustCarried, and `few-liars` in TestClaims.

**Cost.** A line that slows down in two steps can be blamed up to 10 s later.
