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

The last mix is an open bug. Nobody is moved down, so those who come first hold the servers' upload, and the phones who follow bring none. With slow churn only 179 of 800 had a picture.
Replacing the crowd three times over should have turned every full slot into small ones, and turned only half. That was not traced.
