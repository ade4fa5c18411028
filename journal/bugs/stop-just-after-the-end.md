# Viewers said "behind" for good if the origin was stopped just after the end

**Found by** an outside test of the gateways, as a lead.

**How it showed.** With a stop 0.2 or 0.5 s after the end, viewers of the small picture said "behind", and a gateway's small playlist had no end. With a stop at once, the full playlist had none either.

**Cause.** An origin quit at once. The end goes out in the next slice, and the small picture's waits up to 1.5 s for its last chunk.

**Fix.** An origin that is asked to quit goes on until 2.5 s after the end. One that is killed still cannot tell them.

**Test.** TestAnOriginThatIsStoppedJustAfterTheEndStillSendsIt.

**Cost.** Such a stop takes up to 2.5 s longer.
