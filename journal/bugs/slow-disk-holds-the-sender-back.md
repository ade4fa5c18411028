# A slow disk held a sender's stream below real time

**Found by** an outside test of sending from the field.

**How it showed.** With writes of 70 ms, the viewer's picture was 17 s old after 30 s.

**Cause.** Each picture waited up to 0.1 s for its write, with no bound on the sum.

**Fix.** The recording waits no longer than it spends not waiting. The writer then takes several pictures at once. The picture was 0.2 s old.

**Test.** TestASlowDiskDoesNotHoldTheStreamBelowRealTime.

**Cost.** On such a disk, a picture may be sent just before it is written.
