# A second from a brief end stayed in the replay

**Found by** the simulator's random schedules.

**How it showed.** The show was ended for 0.7 s while the other origin was cut off. That one was rolled back, and never named its chunks.

**Cause.** An origin recorded that the other was not told only after 3 s of silence, and only while the end stood.

**Fix.** It also records that when it replaces an end which the other has not confirmed.

**Test.** TestABriefEndStaysOutOfTheReplayAfterARollback.
