# A standby went on sending a stream that nobody wanted

**Found by** tracing a viewer in `long-stalls` that named the wrong parent.

**How it showed.** The viewer asked its standby and another peer for the stream, and took the other. The standby sent a second copy for 2 s.

**Cause.** The request that makes it a standby again was lost, and was repeated only at the next renewal.

**Fix.** The viewer repeats it whenever some stream still comes a round trip later.

**Test.** The transcript `standby-told-again`.

**Cost.** None was seen. A parent that was stalled when the viewer left it can still send its backlog, which the same trace showed.
