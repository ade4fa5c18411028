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
