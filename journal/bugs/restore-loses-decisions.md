# An origin restored from its key lost decisions, or had them rolled back

**Found by** the developer of the merged decisions (the first), and an outside test of the two origins (the second).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A single origin lost the telescopes that were added on the console, and its title if no viewer ran. | They were only on its disk. | They are records in the archive too, as markers are. The origin takes them once it has read all keepers but two hosts, so a removed telescope stays out. |
| The origin had 4 Mbps back from its viewers. A backup that had been off returned, the rate fell to 2 Mbps, and half the seconds were dropped. | Whatever viewers showed ranked below any decision, however old. | A higher rate in signed notes counts as decided when the notes were signed. |

The first fix ranked the title and countdown so too. A reader showed that an origin which is cut off goes on signing its old title, which then undid one that was set at the other.
They have their true dates from the archive, and [from the notes](backup-brings-back-old-title.md).

**Tests.** TestTelescopesAndTheTitleComeBackFromTheKeepersWithTheKeyAlone and TestARateThatViewersRecallHoldsOverEarlierDecisionsOnly. TestATitleThatViewersRecall has the open case.

**Cost.** Titles and telescopes' names stay in the catalogue for good, though no list shows them. If an origin is cut off with a viewer and then loses its disk,
that viewer's notes can outrank a lower rate that was set at the other origin meanwhile.
