# A restarted server is not let back into a full show

**Found by** an outside test of the live tree. **This is still open, and has no test.**

**How it showed.** A 2 Mbps origin had two servers and 60 viewers without upload, and no relay was open. One server was down for 2 s. It stayed queued for the 30 s that were watched, and 23 of 51 viewers lost 13 to 26 s.
That happened in 4 of 4 runs, and in 1 of 3 with a 4 Mbps origin. With an open relay, or with 30 viewers, it was back in 0.3 s.

**Cause, by reading and from the wire.** The origin charges its answers to orphans to the joiners' budget too. While the server's orphans keep asking, no joiner gets a whole answer, not even the one that would end the shortage.

**Not tried.** A joiner that brings room could be answered from the budget for viewers in need. That needs a bound, since anybody can claim to bring room.
