# wget was refused a file whose time had been set back

**Found by** an outside test of the operator's tools.

**How it showed.** With the origin off, it exited with 8 on a whole mirror.

**Cause.** The mirror's file had the first, later time, so the peer took it for a correction.

**Fix.** Before it refuses, the peer looks whether the same bytes once had that time.

**Test.** TestWgetIsNotRefusedAFileWhoseTimeWasSetBack

**Cost.** One search for each such request.
