# A relay that woke from a pause gave away the slot of an overdue trial

**Found by** the simulator's checker, as `relay-overbooked` in off-air schedule 70905 on seed 45.

**Cause.** A joiner on trial shares a slot with the child that is to move below it. After a pause of 6 s the trial could no longer succeed, but the origin read the waiting requests before the round that calls it off. It still counted the two as one, and took an orphan.

**Fix.** A trial that has had its time takes a slot until it is called off, as a slow move does.

**Test.** TestATrialThatHasHadItsTimeStillTakesASlot

**Cost.** An orphan may have to ask again, for at most one round.
