# `status` counted no copies just after the holders had retired

**Found by** an outside test of the operator's tools.

**How it showed.** Three keepers with 5,000 shelves each had taken the file over, and it was given 0 copies.

**Cause.** Only keepers that claim a shelf were asked, and such a keeper signs a new claim only about once a minute.

**Fix.** For a shelf that seems to have under three copies, up to 128 other keepers are asked too.

**Test.** TestSuccessorsAreCountedBeforeTheyHaveClaimedTheirCopies.

**Cost.** One more round of calls in that case. Among over 128 keepers, the count can still be low for that minute.
