# Two origins that dated one source over 8 s apart lost the difference at a takeover

**Found by** an outside test of the encoders.

**How it showed.** The encoder ran at 0.8 of real time, and the first origin had been restarted, so it knew nothing of the lateness so far. When it failed, viewers had no picture for 18 s.

**Cause.** The origins agreed on dates only if those were within 8 s. Viewers took the backup's older dates for repeats.

**Fix.** Chunks are matched if they *came* within 8 s of each other, whatever their dates.

**Test.** TestTheOriginThatKnowsOfMoreLatenessSetsTheDates.

**Cost.** None.
