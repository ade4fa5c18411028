# The report gave wrong causes around a takeover and an end

**Found by** an outside test in a browser.

**How it showed.** It said "Nothing that explains it" of a takeover, and blamed a restart and the encoder for the time after an end. After a restart 3 s after the end, it said that the show was still on air.

**Cause.** One failure is listed as several incidents, and only those at or after the other origin's first record named it. Records did not tell an end from a missing source. An origin that stops has no record of its last 5 s.

**Fix.** Incidents that follow one another without a break share the change of origin. Records say when the show was ended. Such a time has no other cause, and shows that the show is over.

**Test.** TestEveryPartOfOneFailureNamesItsTakeover, TestTheTimeAfterAnEndIsBlamedOnNothing

**Cost.** None.
