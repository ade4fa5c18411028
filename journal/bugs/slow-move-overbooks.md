# The origin gave away the room of a child that had not moved

**Found by** the simulator, once its model of the archive's limiter was corrected.

**How it showed.** In `starved`, the origin had 25 children where its upload feeds 24.

**Cause.** A child that makes way for a successor is not booked. One with a round trip of over a second had 8.6 s to move, and its room went to an orphan meanwhile.

**Fix.** A move that has outlasted the usual 3 s frees no room for orphans, or for a peer that was promised a slot. The truer limiter is back in the simulator.

**Test.** TestBeingShortOfProcessorTimeCausesNoMoreWork and TestAMoveIsSlowOnceItOutlastsTheUsualTime.
