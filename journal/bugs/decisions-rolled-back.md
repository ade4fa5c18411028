# The rate, title and markers rolled back

**Found by** an outside test of two origins.

**How it showed.** After a 25 s outage of the backup's line, or a first origin that started before its network or before the backup, everybody had
older values. With the old rate about half of all later seconds were dropped.

**Cause.** The origin that stood by copied undated values from whichever acted.

**Fix.** [Decisions are merged](../merged-decisions.md), each with its own version.

**Test.** TestEachOriginKeepsWhatWasDecidedWhileItWasAway, TestTheOrderOfMergesDoesNotMatter.

**Cost.** The beacon and programme.json have new layouts. A control answers one round trip between the origins later.
