# A listed segment was gone after 12 s

**Found by** an outside test of players and gateways.

**How it showed.** A lone player that was held up got 404 for a segment that it had been told of.

**Cause.** When nobody had looked for ten chunks, the viewer threw all its files away so as not to list stale ones.

**Fix.** Those files are no longer listed, but are served for the usual time.

**Test.** TestAListedSegmentStaysThoughNobodyAsksMeanwhile

**Cost.** Up to twice the memory for segments, for half a minute after such a pause.
