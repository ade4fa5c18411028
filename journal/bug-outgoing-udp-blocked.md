# A viewer whose outgoing UDP is blocked needs 17 s to turn to TCP

**Found by** an outside test of the live tree. **This is still open, and has no test.**

**How it showed.** A firewall began to drop a viewer's outgoing UDP in mid-show. Four of four viewers played again over TCP after 16.5 to 17.8 s, where the promise is 15 s. With UDP dropped both ways it took 11 s.

**Cause, by reading.** The fallback waits for 10 s in which no datagram comes in. The parent goes on sending for about 6 s to a child that it no longer hears, so the two waits add up.

**Not tried.** Only an answer to something that the viewer sent should count as a sign that UDP works.
