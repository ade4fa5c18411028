# A viewer without UDP loses seconds under a far parent

**Found by** the developers, in the simulator. This bug is open.

**How it showed.** On real processes, at 160 ms and 1% loss, a viewer on TCP played 4 chunks and skipped 22 when its parent's system used Reno. With BBR it played 37 and skipped none. Cubic could not be chosen on that machine.

**Cause.** The parent's system slows a TCP connection at each loss, to less than the stream. Such a viewer already moves to a nearer standby, if there is one.

**Why there is no fix.** A program without privileges can choose BBR only on a Linux that has loaded it, so that is left to the relay's owner. Spreading a lane over several connections would be a new carrier, and was not tried.

**Test.** TestTCPCannotCarryTheStreamOverALongLossyPath, which is expected to fail.
