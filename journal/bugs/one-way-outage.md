# After an outage of its upload alone, a full origin lets joiners in

**Found by** an outside test of the live tree, on real processes.

**How it showed.** Four viewers on TCP filled the origin, and five joiners queued. For 20 s nothing that it sent got out. A joiner was then admitted, and went on losing about 4 chunks in 10.

**Cause.** There were two. The 8 s for which the origin keeps its viewers' slots began with the first question that it received, which was during the outage.
And children on UDP go on reporting through such an outage, so the origin did not see one at all. The second showed only when the first fix failed its transcript.

**Fix.** A child whose reports show that nothing has reached it for 1.6 s counts like a silent one. The 8 s start afresh with each question until something that the origin
has sent is known to have arrived: a new lane carries a packet, or an asker says that it has been answered since.

A completed handshake alone would not do. If the viewers have really gone, queued joiners open no lane, and the slots would be kept for ever.
Nor would the askers' word that they are *not* being answered, since one deaf viewer could then keep them.

**Test.** The transcript return-after-one-way-outage. On real processes the four viewers came back, and no joiner was let in.

**Cost.** Two bytes of a question's padding. After a restart, the slots can be kept for one round of questions longer.
