# The baseline

The tag `baseline` is commit 9be77f4: the first version that went from an encoder through the tree to a player,
on real processes. Later versions are measured against it, with the newer lab driving both (`--umbra`,
`--no-archive`).

It already held most of the tree, because the state machines were written whole and first run in the simulator.
So the gains since are mostly in joining, in shortages, behind NAT and against bad peers, and little in lag.

Real processes, 1,000 viewers on four machines of 8 cores, seed 1:

| Scenario | Violations | Lost | Lag p50 / p99 / p99.9 | Join p50 / p99 | Depth (best) | Overhead | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `totality` | 0 | 0 of 214,000 | 1.19 / 1.40 / 1.57 s | 1.17 / 2.24 s | 3.06 (3.03) | 9.5% | 6.4 |
| `branch` | 0 | 0 of 214,000 | 1.28 / 1.85 / 2.13 s | 1.26 / 2.53 s | 4.38 (4.35) | | 7.3 |

That `totality` run was flagged overloaded for one stall of 101 ms. An earlier run of the same tree (d0dcbd3)
was not, and gave 1.20 / 1.41 / 1.55 s. It had one `behind-unreported` of 0.00 s, which was the checker's
rounding (see [the checker](checker.md)). The alternating runs on one machine are in [the figures of the first release](first-release-figures.md).

What it missed: `homes` lost 0.0004 of its chunks, with a join p99 of 10.5 s, and `shortage` queued 132 viewers
wrongly, with a lag p99 of 3.1 s. Nobody could join over a round trip of more than 400 ms.
