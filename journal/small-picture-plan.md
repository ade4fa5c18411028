# Planning for two pictures

## The problem

`umbra plan` took every computer for a program, every line for fast enough, and gave phones the NATs of homes. A browser feeds at most eight, and takes no call
from behind a symmetric NAT. So the plan could promise a place to all where under half get one. It also had to give three counts: full, small and no picture.

## The options

| Option | Verdict |
| --- | --- |
| Run the simulator | Not built. It takes minutes for 8,000 viewers, and the advice needs dozens of runs to find the fewest servers. |
| **Arithmetic, held to the simulator by a test** | Chosen. Each kind of relay has whole slots and a remainder. Everybody first gets a small slot, with the tree's reserve, and the rest is full slots. That is done once for the hosts that anyone can reach, and once for all. |

## Figures

`TestThePlanAgreesWithTheSimulator` plays each mix on one seed. The crowd comes within 30 s, and is measured from 90 s on. Each cell is full, small and none.

| Mix | Planned | Played |
| --- | --- | --- |
| Tabs and phones, with two servers | 363, 437, 0 | 367, 433, 0 |
| Tabs on fibre | 224, 276, 0 | 213, 287, 0 |
| Slow lines, with plenty of room | 210, 90, 0 | 212, 88, 0 |
| Only phones, with one server and fast churn | 0, 412, 188 | 31, 218, 351 |

The first guess was that 0.93 of the full slots are used, as without a small picture. That planned 397 and 245 for the first two mixes, where 352 and 220 played.
The share of 0.85 was fitted to those two, so they are no independent check. It should be fitted again when the waitlist fills slots faster.

The crowd needs time to settle. Measured from 50 s on, the tabs on fibre had only 168 on the full picture.

## Those who come first

The plan was wrong for the last mix. Nobody is moved down, so those who come first hold the servers' upload, and the phones who follow bring none.

The first try was to mend the tree, by letting its forecast expect more than three times the present viewers. It gained nothing: 164 of 1,000 phones kept the full picture, against 168.
The servers fill in about 12 s, and the origin needs half of that to see it. No forecast can help a crowd that comes slowly.

So the plan now gives 85% of the servers' full slots and 60% of the origin's to the first comers, and lights the crowd from the rest. Those shares were fitted to three crowds of phones.
For the test's 1,000 phones it plans 50, 102 and 848, where 46, 141 and 813 play. Each full place costs six small ones, so the small count is not within a tenth.

With better admission, the share of usable slots rose from 0.85 to 0.88. For `crowd-small` after its failure, the plan gives 32.5% the full picture. Seeds 1 to 3 play 36.4%, 33.1% and 35.5%.

## A range in place of one answer

One figure cannot be right for a crowd of phones, because the plan is not told how they come and go. These are 600 phones, a 60 Mbps origin and one server of 100 Mbps.

| How they come | Full, small and none |
| --- | --- |
| 80 come over 200 s and stay, and then the rest rush in | 58, 65, 477 |
| All come within 30 s, and a tenth are replaced each minute | 48, 123, 428 |
| As in the first row, but those 80 then leave together | 23, 279, 298 |
| **The plan's range** | 0 to 62, 32 to 406, 194 to 506 |

So the plan gives both ends wherever they differ by over 1% of the crowd, and advises enough servers for the worse one.
A flag for the pace of arrival was not built, since no operator knows that pace beforehand.

The guess was that the third row would reach the better end. It does not: 23 have the full picture a minute later. No run has reached that end, so it is only a bound. (Since the changes for rushes, this row does reach it: 179 with no picture against 194 planned.)
