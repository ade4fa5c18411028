# After an outage of its upload alone, a full origin lets joiners in

**Found by** an outside test of the live tree, on real processes. It is still open.

**How it showed.** Four viewers on TCP filled the origin, and five joiners queued. For 20 s nothing that it sent got out. A joiner was then admitted, and went on losing about 4 chunks in 10.

**Cause,** by reading. The 8 s for which the origin keeps its viewers' slots begin with the first question that it receives, which is during the outage.

**Fix.** None was tried. The time should begin with the first sign that an answer has got out, such as a completed handshake.

**Test.** TestSlotsAreKeptUntilAnAnswerGetsOut, an expected failure.
