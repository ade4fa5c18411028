# After a long break, groups of keepers could forget each other

**Found by** a tester who read the code. It was shown only in a test, since it needs a break of over a day.

**How it showed.** All keepers were off for longer than they had been keepers. The first two that met then forgot all the others, and so did any other two. With the origin off and no keeper in their link, the groups never called each other again.

**Cause.** The time for which a keeper was off itself counts as the others' silence, and its first sync drops all who have been silent too long.

**Fix.** A forgotten keeper's address is still tried among the silent ones for a day. Keeping the keeper in the roster instead was ruled out, since it would then hold up retiring and the origin's decisions.

**Test.** TestKeepersThatWereForgottenAfterALongBreakAreStillSoughtForADay

**Cost.** None in calls, since those addresses share the turns of the silent keepers. They are kept only in memory, so groups that are never on together during that day still need the origin or an archive link.
