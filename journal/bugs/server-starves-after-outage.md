# A server that was back from an outage was starved for good

**Found by** an outside test of the live tree, on real processes.

**How it showed.** An origin with two places had filled up on credit with a server's orphans. The server came back, and was fed almost nothing for over 70 s, with the viewers that had moved below it.

**Cause.** The origin had a child too many, and told the server to go while that still fed nobody. It had nowhere to go. The choice was never made again, however many viewers it came to feed.

**Fix** (`internal/tree/downstream/mover.go`, `internal/tree/downstream/children.go`). A child that came in need with three slots or more does not go before a leaf.
And if a child's time to move is up and its subtree is over twice another's, that other one goes instead. The limits for heavy orphans apply.

**Tests.** The transcripts `shed-spares-room` and `shed-is-reconsidered`.

**What failed.** The second rule alone left 3 of 4 runs on real processes wrong. A server that gets no stream draws no children, so it stayed small.

**What is left.** In 16 of 18 outages all played again within 5 s. In the other two the server played within 3 s, but the last viewer needed 16 and 22 s, while the origin kept a leaf too many beside a free slot at the server.
That was not traced. A guess is that it avoids the server for 20 s, after a trial that failed. Nor was one earlier run traced, in which the server named the origin as its parent and was not among its children.
