# After a restart or a takeover, a crowded address's joiners went first

**Found by** an outside test of the core.

**How it showed.** Eight joiners queued from one address, and then three from addresses of their own. After the origin had restarted, all eight were let in before the three.

**Cause.** A new run honours the old tickets, but has counted no joins. It judged by its count alone, and so moved the second line into the first, with its waiting time.

**Fix.** A ticket keeps its holder in the line for which it was issued.

**Test.** TestTheFurtherJoinersOfAnAddressStayBehindOthersAtANewRun

**Cost.** None was seen.
