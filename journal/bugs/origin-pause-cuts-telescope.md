# A fault at the origin cut away from a healthy telescope

**Found by** an outside test of encoders.

**How it showed.** After a pause of the origin of 1.5 s, or an outage of its line of 2 s, another telescope was on air.

**Cause.** After a pause, the stall timer ran before the sockets were read. After an outage, the first telescope that TCP brought back took over.

**Fix.** The last 0.1 s of the wait is timed apart, and is 0.5 s if the timer was late, so the origin always reads before it judges. A telescope that stopped together with the one on air cannot stand in until it has been back for as long as the outage lasted, between 1 and 4 s.

**Test.** TestAPauseOfTheOriginIsNotTheEncodersFault and TestAnOutageOfAllTelescopesChangesNothing

**Cost.** If the telescope on air does not return from a shared outage, another takes over up to 4 s later.
