# Timeouts that follow the line

All figures are from the simulator, on seed 1 unless another is named.

## The problem

Every timeout was a constant that suits a wired line within one continent. Two scenarios showed the cost.

- In `wild`, 300 of 1,000 viewers have Wi-Fi that stalls for 50 to 300 ms. Nothing was lost, but a viewer moved three times a minute.
  The counters showed 11,047 alarms, 777 cuts of an upload figure, and a million datagrams sent again, four fifths of them only late.
- In `far`, every round trip is 600 ms and 2% of datagrams are lost. A join met 69 refusals, and its p99 was 11 s.

The first guess for `far` was that offers were stale or overbooked by the time they were used. That was wrong, and `JoinTime` and
`OfferLife` have not changed. The counters showed 5,770 rescues for only 322 alarms, and 10 climbs. Every viewer took itself for late,
so it asked for a better parent without end, and a late branch promotes nobody. A relay also refused joiners whenever its next slice
was 400 ms overdue, which one repair always is.

## The trade-off

A longer wait for a silent parent means fewer false alarms, and a slower repair. `branch` shows the second, because its faults hit large subtrees.

| Design | `wild`, moves a viewer a minute | `wild`, alarms | `branch`, lag p99 | `branch`, lag p99.9 |
| --- | --- | --- | --- | --- |
| 200 ms, and 40 ms more after each false alarm | 3.03 | 11,047 | 1.44 s | 1.56 s |
| 450 ms for all (`--tune Silence=450ms` on that code) | 3.26 | 8,570 | 1.67 s | 1.84 s |
| Measured on each line (chosen) | 1.10 | 907 | 1.44 s | 1.56 s |

The longer constant slows every repair and saves no move, because stalls and jitter also set off the other timeouts. The first design
learnt little, because most false alarms ended in a move, and a move did not count as one. With the chosen design the report of `branch`
was identical, since nothing changes on an even line. A viewer on Wi-Fi pays instead: it notices a dead parent after about 450 ms.

## What is measured

- The longest pause between the parent's datagrams. It is kept across moves, because a viewer's own stalls show on every connection.
- The viewer's mean round trip. A timeout that covers some round trips grows by that many times the excess over 150 ms.
- How late an overtaken datagram comes. Until then it is not asked for, and does not count as lost.
- Sudden rises in delay on a path that had no queue. They are left out of the queue that a child reports. Without this, a crowd of 300 on Wi-Fi
  cut an upload figure 184 times, and with it once.

A viewer cannot tell its own stall from its parent's. It does not need to: it asks its standby in either case, and stays if the parent is heard first.

## Long lines

With these rules, and a second copy of each repair where the round trip is over 200 ms, `far` lost 0 chunks where it had lost 79. A join met
0.8 refusals, and its p99 was 6.3 s. The second copy costs as much upload as the line loses. With 240 ms and 5% loss it cut the moves
from 3.4 a minute to 1.0, and lag p99 from 3.2 s to 2.6 s.

A harder world has 315 viewers, 600 to 900 ms and 3% loss. There a joiner gave up each first chunk for the next, for up to 40 s. Giving it the time of a repair
brought the join's p99 from 18 s to 7 s. Three ways to judge lateness were then tried, on three seeds:

| A late viewer | Rescues | Refusals a join | Chunks lost |
| --- | --- | --- | --- |
| Is allowed one more round trip at most | 759 to 1,063 | 4 to 11 | 10 to 105 |
| Wants a parent that is two more round trips ahead | 266 to 441 | 8 to 18 | 4 to 75 |
| Is allowed two more at most, and wants one more (chosen) | 91 to 217 | 0.8 to 1.9 | 14 to 51 |

That world still loses about 0.1%: six hops with two repairs come near the 8 s of the promise. Only sending parity ahead of a loss could
change that, and one parity datagram for each slice would cost 14% of all upload. It was not built.

Two changes were tried and dropped. Waiting longer before a parent sends everything again made no clear difference. Waiting a whole long
round trip before dialling further candidates made none either.

## Uploads

A burst was timed from its first arrival to its last, so 100 ms of jitter hid most uploads, and only 123 of 315 viewers played. A straight line
through all arrivals let all of them play. It also made a crowd on Wi-Fi move twice as often, because its relays now claimed their real upload and then
failed the parent's 60 ms audit. An audit now lasts longer by the path's jitter, and that crowd moves 0.6 times a minute.

The price is that a liar who shuffles its probes can show up to twice its real upload.
