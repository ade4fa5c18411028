# Permits, and the reserve

**Problem.** Admission was only advice. The origin decided from a sum of claims, and no relay checked what it had decided. In 107 of 2,000
schedules of `umbra-lab random --lines`, an admitted viewer lost a chunk to a joiner. The question of who gets a slot had seven reserves
and eight ways to choose who gives way, and each new kind of line had brought another.

**Design.** A relay issues a permit for each free slot, and a joiner gets a slot only with one. The origin keeps its reserve as permits
that it does not hand out. A viewer that has been playing needs none. One order says who gives way.

All figures are simulated. Unless a row says otherwise, they are for seeds 1 to 1,008 of `random --lines`. *Breaches* are schedules with
`lost-to-joiner`. Any change reshuffles which seeds fail, and a difference of under 8 breaches or 1,500 chunks is chance.
These seeds flatter the result, because the changes were chosen on them. On 10,008 fresh seeds, 5b5e38e has 27 breaches a thousand.

## What each change gained

Each row adds to the last one that was kept.

| Change | Breaches | Lost after admission | Played, in thousands |
| --- | --- | --- | --- |
| b90d308, scaled from 2,000 seeds | 54 | 12,900 | 1,594 |
| Permits, needs and one order (2ef6d82), scaled from 672 seeds | 42 | 16,200 | 1,619 |
| A reserve of up to a fifth of the crowd, and fewer trials (1388c2a) | 24 | 13,100 | 1,573 |
| Joiners keep off slots that have lately failed (ec9fbb5) | 19 | 13,200 | 1,572 |
| A narrow downlink times nobody, and does not climb (4fc7a6c) | 16 | 11,900 | 1,577 |

The last row also took `narrow-relays` from 199 chunks lost after admission to 40. Probes and trials had been flooding downlinks of 2.6 Mbps.

## The reserve

| Option | Breaches | Lost after admission | Played | Elsewhere |
| --- | --- | --- | --- | --- |
| 8% of all slots (b90d308) | 54 | 12,900 | 1,594 | `just-enough` loses 7.5%, with the larger slots of that release |
| **The widest relay's children and 0.8 √n, up to 20%** | 24 | 13,100 | 1,573 | `just-enough` loses 0.3% |
| The same with 1.2 √n, up to 30% | 22 | 9,900 | 1,507 | `just-enough` loses 1.3% |

## Fill against the time to repair

A child takes 1.065 times the stream's rate on the wire. What a slot has beyond that is what children catch up with.

| `SafeCost` | Breaches | Lost after admission | Played | `hard-nat` loses | `thin` lag p99 |
| --- | --- | --- | --- | --- | --- |
| **1.13** | 16 | 11,000 | 1,577 | 8.3% | 1.42 s |
| 1.11 | 28 | 12,400 | 1,602 | 7.4% | 1.47 s |
| 1.09, with 1.0 √n | 27 | 13,000 | 1,619 | 6.8% | 1.55 s |

Fuller relays play about 2% more chunks, and break promise 4 nearly twice as often. The promise comes first.

## What lost

| Idea | Result |
| --- | --- |
| A relay whose upload sags spreads the shortfall over all its children, to use their 8 s (a81175a) | 22 breaches against 24, and no fewer lost. It made whole branches late, and they could not catch up. |
| An orphan that has watched longer evicts a newer leaf (a81175a) | Each evicted leaf evicted another. `relays-restart` lost 30% in place of 5%. |
| A viewer in need holds permits from its first question, or from every class | 14 to 18 breaches against 16. Stalls on Wi-Fi look like needs, so `long-stalls` queued joiners for 21 s. |
| A relay that has refused a need offers no slots at all (20bb81b) | 14 breaches against 16, but it also kept out the joiners that bring room. `relays-restart` lost 8 to 64%. |
| Feed a silent child for 7 s, in case it is only frozen | Dead children used the upload that their orphans needed. |
| Estimate the queue's length from the rate of questions | The estimate set the pause, which set the rate, and it oscillated. The origin now counts the times at which it has told joiners to return. |

## Faults that the first version had

| Seen | Cause | Change |
| --- | --- | --- |
| Four of the six hard schedules recovered late. | Late viewers counted as a shortage, so relays filled the upload that they needed to catch up with. | Only a lack of the reserve fills relays, and a backlogged relay moves a leaf down (7b1d72d). Plain schedules that recover late fell from 11 in 4,000 to 2 in 2,000. |
| Squatters cost honest joiners 0.5% of the show. | Permits just handed out counted as supply, so entry peers went on admitting through the reserve. | They no longer count (2e7a3ce). Nothing is lost. |
| `public` lost 4.2% at full size. | No burst shows over 16 slots, so a server under a server failed its audit and counted as a leaf. A reserve for 440 children also needed more permits than reach the origin. | The audit asks only for what a burst can show, and reported room counts towards that reserve (077931f). At a twentieth of the size, the loss fell from 0.21% to 0.07%. |
| One relay's claim of 5,000 viewers queued every joiner. | The reserve grew with the claim. | The audience is bounded by those heard from and by the census. Without the census, a restarted origin lost its reserve. |

A relay that awaits a displaced peer could refuse all joiners. That gave 40 breaches in 2,016 schedules against 53, but `relays-restart` lost 38 to 60%.
Refusing only joiners without upload gave 48 (077931f), and slowed `weak-first`, so it was dropped.

## What is left

The targets were no breach in 10,000 schedules, and a fifth of the chunks lost after admission. Both are missed.

- Most chunks lost after admission follow a fault that takes away more slots than the reserve has, in a tree of a few dozen. Somebody must then lose
  the stream. A reserve that covered this would play fewer chunks than before, which the table above shows.
- The breaches that remain have many causes. The commonest is a new open relay that has not yet met a stranger, so that viewers behind a symmetric NAT
  do not get its slots. The next is a viewer with a round trip of over 500 ms, which cannot move within its buffer.
- `sagging-relays` then lost about 2,000 chunks after admission, against 392 at b90d308. [Credit](credit.md) has mended that. `relays-restart` still misses its limit.
- `weak-first` meets all its limits on about a third of seeds, where it met them on most. Its lag p99 is 1.6 to 2.0 s against a limit of 1.8 s, because fuller relays clear
  a backlog more slowly. Easing off after 2 s, climbing twice as often, and taking a place one level higher each changed no more than chance does.
- The rules did not shrink as hoped. `scarce.go`, the accounts of slots, pre-emption, the emergency slot size, and trials on shared lines
  are gone. But entry peers, the backup origin and browsers brought constants of their own, and the tuning and the lane have about 275 where they had 246.
