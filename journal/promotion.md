# Moving up

The problem: peers arrive in any order and leave at 10% a minute, and the mean depth should stay within one level
of a strongest-first tree.

Three designs were weighed on paper, and one was built.

- A child swaps with a weaker parent. That orders each path, but leaves subtrees of very unequal depth.
- Every peer searches samples for a better place. The few good places draw everyone.
- **Ancestors match.** Summaries carry each depth's least deserved place and heaviest peer, and the first ancestor
  to see a pair tells the climber. It was within 0.1 of the best depth on its first run, at 1,000 and at 10,000.

## What to rank by

Depth is only a stand-in for lag, and a near peer with four slots spreads the stream faster than a far one with
six. Simulated; `branch` on seeds 1 to 4 and `totality` on seeds 1 and 2, as ranges.

| Rank | `branch` lag p50 | p99 | Depth (best 4.31) | `totality` p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Slots alone (06dda63) | 1.25–1.28 s | 1.53–1.81 s | 4.35–4.39 | 1.19 s | 1.37–1.38 s |
| **log(1 + slots) / (round trip + 60 ms), margin 1.25** (fba05fe) | 1.20–1.23 s | 1.42–1.60 s | 4.40–4.51 | 1.16 s | 1.33–1.34 s |
| The same with 1 ms | 1.20–1.23 s | 1.43–1.55 s | 4.50–4.63 | 1.16 s | 1.33–1.34 s |
| With 20 ms, margin 1.4 | 1.20–1.24 s | 1.54–1.75 s | 4.47–4.59 | 1.16–1.17 s | 1.33–1.34 s |

The gain in p50 is steady, and that in p99 is within the spread between seeds. The gentlest of the three was kept.
[Age](capacity-and-age.md) has its own entry.

## Believing a rank

At first a parent believed the figure that other peers had measured for its child. The guess was that children
would flee a boaster, and that this was enough. It was not: a boaster won a high place again after each flight.
Now each parent times a 60 ms burst from each child that claims slots. Simulated at 1,000 viewers, seed 1:

| Case | Believing (1e764a3) | **Auditing (0d9680c)** |
| --- | --- | --- |
| A tenth boast | 110 lost, depth 6.89, lag p50 1.72 s | 0 lost, depth 3.49, 1.18 s |
| The 25 largest subtrees tamper, then withhold, boast and squat | 6,744 lost | 2 lost |
| `totality`, all honest | Overhead 8.9%, p99 1.33 s | 9.3%, 1.33 s |

A subtree's size still cannot be checked. The [threat model](../SECURITY.md) says so.

## Weak relays that arrive one by one

In `weak-first`, each relay with one slot took the last one's free slot, and the chain grew to 14 hops while leaves sat at
the origin. The origin could also replace only one child every 5 s, the same as a home with two slots. Simulated, mean of 60 seeds:

| Option | Deepest | Lag p99 | Join p99 | Seeds that queue wrongly: here, and in `shortage` |
| --- | --- | --- | --- | --- |
| Before | 12.3 | 2.03 s | 4.9 s | 11, 3 |
| A relay with more slots displaces more often, and several at once | 10.4 | 1.88 s | 4.8 s | 3, 4 |
| And a joiner with slots takes a weaker peer's place if that is one level higher | 9.6 | 1.75 s | 4.6 s | 1, 6 |
| **The same, if it is two levels higher** | 9.8 | 1.79 s | 4.6 s | 2, 2 |

`totality`, `branch` and `thin` did not change (32 seeds each, with the third option).

## A rush on a thin tree

With the rules above, `weak-first` still missed its limits on most seeds. Traces of the slowest joins, the latest chunks and the
deepest paths showed six causes. Each row adds to the one before, in the simulator. Other work landed between the rows, so
only large differences mean much.

| Cause, and what was done | Seeds | Lag p99 | Join p99 | Deepest |
| --- | --- | --- | --- | --- |
| Before | 8 | 1.75 s | 4.6 s | 9.4 |
| An overbooked relay shared its backlog among all children, and then needed seconds to clear it. Now the child that must leave takes it away. | 16 | 1.58 s | 4.6 s | 9.3 |
| A joiner waited for the next chunk even under an idle relay. Now it starts at once if it can catch up in 300 ms. Median join 2.5 to 2.2 s. | 16 | 1.59 s | 4.6 s | 9.6 |
| Strong joiners were told "busy" four or five times, because a peer timed one upload at once. Now it times up to four. | 16 | 1.61 s | 4.1 s | 9.1 |
| (The test for more upload arrived. Every full relay ran it three times. Alone, it gave 2.05 s, 4.9 s and 10.7.) | 16 | 1.87 s | 4.2 s | 9.9 |
| A partner now says when only the probes queued, and not its own stream. No test is needed then. | 24 | 1.67 s | 4.0 s | 10.3 |
| A joiner asked before it was measured, or asked the relay that answered first, and so missed the higher place. Now it waits. | 16, first 98 s | | 3.9 s | 8.6 |
| One joiner that guessed at a strict NAT made open relays keep their slots, in 4 runs of 16. Now it must have waited 3 s. | 24 | **1.56 s** | **3.8 s** | **8.8** |

In the last row the worst seeds have 1.63 s, 4.3 s and 13 hops. Join p99 is over 4 s on 4 seeds of 24, and the depth is over 9 on 5.
With the trickle spread over 180 s, at least 84% of the safe slots were in use at each 10 s mark while joiners queued (seed 1).

These did not help, with 8 to 24 seeds each:

| Option | Result |
| --- | --- |
| Start at once whenever the chunk is under 350 ms old | Lag p99 2.33 s, join p99 5.2 s. Each level adds its backlog to the last one's. |
| Leave the queue on the rough figure when the partner is busy | Join p99 5.0 s against 4.5 s. An unmeasured joiner uses a slot and offers none. |
| Change partner after one "busy", not three | 4.16 s against 4.15 s |
| Ask the origin again after two refusals, or after ten places | 4.16 s against 4.04 s, and 3.98 s against 3.82 s |
| Let the leaving child yield a whole second, whatever its size | It can get nothing at all, and lost chunks on about 1 seed in 16. |
| Name no used-up offers; do not reserve the origin's own place; count a free slot as a higher place | No clear change |
| Displace no subtree larger than the joiner's slots, or twice them | Deepest 8.8 and 8.6, against 8.7 and 8.6 |
| Let a leaf that has queued for long wait for the next chunk | Lag p99 1.76 s against 1.74 s (first 98 s) |

`shortage` gained too. On 8 seeds before and 16 after, lag p99 went from 1.90 to 1.52 s, and one joiner in all was queued wrongly, against 15.
What is left of that comes from the strong crowd: room grows by a tenth each second, and a new relay needs about 3 s to be measured,
be counted and play. At `--scale 8`, release 09c4f6f queued 1,118 wrongly and this design 1,402 (one seed each, before the last two rows).
The likely cause is the origin's budget for answers, which lets each of 2,500 queued joiners ask only every 10 s.

One seed of `shortage` still lost four chunks. A test for more upload had left a queue of 90 ms in a relay's modem. The relay was full, so
the queue stayed, was taken for congestion, and cost a child its place. Holding the stream back after every test ended that, but raised
the lag p99 of `weak-first` from 1.55 to 1.62 s (8 seeds). **Holding it back only while the uplink is busy** gave 1.59 s (24 seeds), and
`shortage` met every limit on 32 seeds, against 29 before. `weak-first` then met every limit on 20 seeds of 24. Which seeds miss changes with any change to the tree.

## The worst seeds of `branch`

The three seeds in eight that come near or over a lag p99 of 1.6 s are those where the two faults at 220 s hit different children of the
origin. The whole audience then has no stream. Three orphans fit at the origin, and the others attach below them one after another, for up
to 1.6 s. Their backlog then passes down through relays that have lent their headroom. The other five seeds have a p99 of 1.42 to 1.49 s
and a p99.9 of at most 1.62 s. This is not solved. A short scenario with only that fault gave these means of 16 seeds:

| Option | Lag p99 of the first chunk | Of the sixth |
| --- | --- | --- |
| **As it is** | 2.51 s | 1.84 s |
| Serve large subtrees first while there is a backlog | 2.53 s | 1.69 s |
| Lend no headroom once a large subtree is 0.4 s behind | 2.51 s | 1.72 s |
| Both, the first more gently | 2.56 s | 1.65 s |

None lowers the peak, so none was kept. Nor did retrying a large orphan's fallbacks after 250 ms. Serving large subtrees first at all
times was much worse on `branch` itself: p99 1.74 s against 1.55 s, because small subtrees then wait at every level. Taking borrowed
headroom back from the smallest subtree, and not from the weakest peer, was kept. It left the lag alone, and the deepest path went from 9.4 to 8.9.
