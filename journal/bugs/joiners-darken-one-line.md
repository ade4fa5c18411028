# Newcomers on one line left those who were watching without a picture

**Found by** an outside test of the tree.

**How it showed.** With 14 viewers on 8 Mbps, one of the first three was dark for up to 39 s.

**Cause.** Parents slowed the small picture as much as the full one. A screen that had just fallen to the small picture counted as a newcomer there, so it was the first to give that up too.

**Fix.** While too little reaches a small child, its parent does not slow it below 1.5 times its rate. The table is from before [that condition](small-picture-floods-narrow-line.md). A screen that has played either picture counts as settled, until it has had to give the small one up. Without that exception, 60 screens on 10 Mbps were dark for 69% of their seconds, and with it for 58%.

| Dark seconds after admission, on eight seeds | 14 phones on 8 Mbps | 30 on 15 | 30 on 7 |
| --- | --- | --- | --- |
| Before | 285 | 706 | 6,089 |
| Settled once it has played | 154 | 431 | 5,642 |
| And at least 1.15 times the rate | 25 | 169 | 5,076 |
| 1.27 times | 23 | 95 | 4,699 |
| 1.5 times | 2 | 46 | 3,753 |

**Cost.** About 1% more full seconds are lost on such lines.

**Test.** TestNewcomersOnOneLineLeaveEverybodyAPicture. TestPhonesAloneOnALineAllKeepAPicture shows what stays open.
