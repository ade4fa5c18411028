# The report took an outage of the origin's line for an empty audience

**Found by** an outside test of the operator's tools.

**How it showed.** Four viewers missed 168 s. The report had 32 s dark and none unknown, and charted an audience of 0.

**Cause.** "Nobody was heard" was recorded as "nobody was there".

**Fix.** Once there has been an audience, a time on air with nobody is unknown. So is a time with fewer people than later return behind. The report works this out from the records, so it holds across a restart.

**Test.** TestATimeInWhichNobodyWasHeardIsUnknown, TestPeopleWhoReturnBehindShowThatTheCountLackedThem

**Cost.** A time in which everybody had really left is called unknown too.
