# A late viewer was sent what it already had

**Found by** a study of the simulated schedules in which a viewer lost chunks while a joiner was let in (`umbra-lab random --lines`).

**How it showed.** A viewer on a satellite line or a narrow downlink fell behind and never made it up. After one move, 393 of its next 397 datagrams were copies.

**Cause.** A child named only the first slice that it lacked. A new parent sent everything from there. So did the old one whenever that
position stood still for 300 ms and two idle round trips, which a full queue in the child's line is enough to cause.

**Fix.** Requests and reports carry a bit for each of the next 256 slices. A report also gives the number up to which every datagram has come or has been asked for.
The parent sends a slice again only if the child lacks it and none of it is under way. The timer remains only for a path with over 160 trains under way.

**Tests.** TestAHoleThatNoNackMendsCostsOneSlice, TestNothingIsSentAgainWhileItWaitsInAQueue and TestANewParentSendsOnlyWhatTheChildLacks.

**Cost.** A report grows by 7 bytes, and by up to 32 more while there is a hole. [The figures](../late-viewers-first.md) cover this and the other changes.

**A first version was wrong.** A child with a queue reported as each slice came, but before it had stored that slice, so the parent sent it again.
That took a seventh of a full line, and `narrow` lost 7 chunks. The transcript `lane-queue-costs-no-copies` shows it.
