# An export of a span had another telescope than the whole show

**Found by** an outside test of the clients.

**How it showed.** Two senders brought the same 10 s late. The whole export had west there. A span of 6 s changed to east between keyframes, and lost 3 s.

**Cause.** The span was cut first, so the choice between the two lacked what had been on air before.

**Fix.** The whole show says which seconds are displaced. A span that begins or ends with the number of such a chunk still exports it.

**Test.** TestASpanHasTheTelescopeThatTheWholeShowHas

**Cost.** An export works out the whole show once more, which fetches nothing.
