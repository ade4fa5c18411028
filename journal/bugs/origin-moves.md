# Both origins acted for good after one had moved

**Found by** an outside test of two origins.

**How it showed.** The first origin came back at a new address under its name. The two never met, and an end reached half the viewers.

**Cause.** The link was resolved once, and only the backup called the other origin.

**Fix.** Either origin calls the link's addresses while it has no answer from the other, and looks the names up again every 5 s meanwhile.

**Test.** TestTheTwoMeetWhenOnlyTheFirstKnowsTheOthersAddress.

**Cost.** A restarted origin with no backup sends one datagram a second to each address in its link, if that has several.
