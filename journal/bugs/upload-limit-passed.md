# The upload limit did not hold for every byte

**Found by** an outside test of the live tree, on real processes.

**How it showed.** Switching relaying off made a viewer send 50 to 160 times its limit for a second, and reset its age. A rush of joiners took an open viewer to twice its limit.

**Cause.** The limit was only a cap on the pacer's rate. The last child to leave reset the capacity to zero, which switched the pacer off. Messages never waited for the pacer,
and answers, notes and handshakes each had a floor of 60 kbps.

**Fix.** `internal/net/lane/limit.go` counts the bytes of the last second, and every datagram of the tree passes it. The stream waits, and messages are dropped, those for others first.
The archive gets what the messages leave. Children that leave because of the limit say nothing about the upload.

**Tests.** TestStrangersCannotPushAViewerOverItsLimit and TestALoweredLimitHoldsAtOnce.

**Cost.** A keeper with a limit gives the archive at most that, less 24 kbps and its messages.

**Not chosen.** A token bucket cannot hold a limit in every second at 100 kbps, where one question is 7% of it.
