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

## What was left on the real programs

The outside test still failed in 1 run of 8, and once had a viewer dark for 26 s. Its router was a Linux bridge with no address of its own, so its hardware address changed as computers were plugged in.

A program names its line by that address. The directory therefore saw up to three lines, and found three screens in trouble on one of them too late. In 12 traced runs, seconds were dark in just the three that had three lines.
The long darkness fits a stale ARP entry, since that viewer got no answer to anything once nothing else came to it. That was not captured.

With a fixed address for the bridge, none of the 14 viewers had a dark second in 9 runs. The last release had 3, 24 and 61 in three, all among the later viewers.

**Failed attempt.** A screen began no try for the full picture while its small one met a queue. With the changing address, 1 run of 8 still failed.
