# A reopening lost to an earlier end

**Found by** the simulator's random schedules.

**How it showed.** The backup ended the show and froze. The first origin restarted on an empty disk, with its clock 45 s slow, and the operator reopened there. Once the two met, the show stayed ended.

**Cause.** The two decisions were ordered by dates from different clocks.

**Fix.** An origin keeps each of the operator's decisions as unconfirmed until the other agrees. If an end or a reopening has lost by then, it compares both dates on one clock, and repeats its own if that was the later.

**Test.** TestViewersHearOfAReopeningAtAFrozenOrigin, TestAReopeningOutranksAnEarlierEndOnAClockThatIsAhead. In 1 of the first 36 network seeds, one viewer whose parent was cut off still said "ended" for 3.08 s, against a limit of 3 s.

**Cost.** This needs the process that took the decision to run until the two meet.
