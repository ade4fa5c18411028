# Protocol 3 beside the last release and the baseline

The method is that of [the figures](../docs/figures.md#1000-viewers-on-real-processes). Each pair of commits ran alternately, and each cell is seeds 1 / 2 / 3.
No run overloaded the lab unless its table says so.

## Beside the last release

Each commit ran in its own lab, with the archive on. No run had a violation or lost a chunk, of about 65,000 owed in each.

| `totality`: a 60 Mbps origin | b90d308 | d55e41b |
| --- | --- | --- |
| The lab was overloaded | yes / no / yes | yes / no / no |
| Lag p50, s | 1.21 / 1.19 / 1.19 | 1.20 / 1.19 / 1.18 |
| Lag p99, s | 2.07 / 1.50 / 2.57 | 1.74 / 1.58 / 1.38 |
| Lag p99.9, s | 2.45 / 1.70 / 2.96 | 2.35 / 1.84 / 1.55 |
| Join p99, s | 1.67 / 1.50 / 1.30 | 1.29 / 1.32 / 1.30 |
| Mean depth (best 3.00) | 3.16 / 3.12 / 3.15 | 3.18 / 3.14 / 3.14 |
| Overhead, % | 12.1 / 12.2 / 12.5 | 9.1 / 9.3 / 9.3 |
| Cores, all viewers | 10.8 / 9.7 / 9.8 | 10.7 / 10.0 / 9.7 |
| Largest peer, MB | 28.9 / 28.6 / 28.5 | 32.7 / 32.2 / 31.8 |

Overhead is lower and memory is higher on every seed. The virtual machine's host was busy during these runs, so they show no gain in lag:
in the only pair that was not overloaded, the later commit's p99 is higher. Its median processor time is 2% higher, which is within the release's range.

| `branch`: an 8 Mbps origin and a deep tree | b90d308 | c87b2f6 |
| --- | --- | --- |
| Lag p50, s | 1.24 / 1.25 / 1.23 | 1.27 / 1.28 / 1.24 |
| Lag p99, s | 1.79 / 1.66 / 1.59 | 1.82 / 1.75 / 1.67 |
| Lag p99.9, s | 2.05 / 2.00 / 1.71 | 2.02 / 1.95 / 1.92 |
| Join p99, s | 1.42 / 1.37 / 1.36 | 1.59 / 1.74 / 1.57 |
| Longest join, s | 1.63 / 1.61 / 1.55 | 2.13 / 2.48 / 2.79 |
| Mean depth (best 4.31) | 4.61 / 4.76 / 4.67 | 4.64 / 4.83 / 4.52 |
| Overhead, % | 12.6 / 12.6 / 12.8 | 9.7 / 9.8 / 9.9 |
| Cores, all viewers | 10.6 / 9.0 / 9.0 | 12.6 / 12.0 / 11.6 |
| Largest peer, MB | 29.0 / 28.7 / 28.2 | 32.9 / 32.0 / 32.2 |

On `branch`, the later commit has less overhead. It is worse on every seed in lag p50 and p99, in join p99 and in memory, and its median
processor time is 33% higher. c87b2f6 and 3edd487, below, are from before cbc3768, which made a viewer wake less often to check its limits.
Only the first table was measured after that change.

## Beside the baseline

[The baseline](baseline.md) has no archive, so the later commit's lab ran both programs with `--no-archive`. No run lost a chunk, of about 65,000 owed in each.

| `totality`, without the archive | 9be77f4 | 3edd487 |
| --- | --- | --- |
| Lag p50, s | 1.20 / 1.20 / 1.19 | 1.18 / 1.19 / 1.17 |
| Lag p99, s | 1.54 / 1.47 / 1.54 | 1.38 / 1.40 / 1.37 |
| Lag p99.9, s | 1.79 / 1.68 / 1.82 | 1.59 / 1.64 / 1.60 |
| Join p50, s | 1.31 / 1.23 / 1.25 | 0.73 / 0.74 / 0.73 |
| Join p99, s | 2.47 / 2.43 / 2.54 | 1.35 / 1.31 / 1.27 |
| Mean depth (best 3.00) | 3.02 / 3.01 / 3.02 | 3.16 / 3.16 / 3.12 |
| Overhead, % | 12.1 / 12.0 / 12.1 | 9.2 / 9.3 / 9.3 |
| Cores, all viewers | 8.8 / 7.8 / 7.8 | 11.1 / 11.0 / 10.9 |
| Largest peer, MB | 21.9 / 22.4 / 21.9 | 25.3 / 25.0 / 24.8 |
| Violations | 3 / 3 / 3 | 0 / 0 / 0 |

Lag, joining and overhead are better on every seed. Depth and memory are worse on every seed, and the median processor time is 41% higher.
The baseline's violations are all `wrong-figure`: the checker reads figures from the console, such as `behind` and `archived`, that the baseline does not give.

## In the simulator

| Scenario | Lost at b90d308 | Lost | At |
| --- | --- | --- | --- |
| `alert` | 12% | 0 | 5b5e38e |
| `stampede` | 14.6% | 0.019% | 5b5e38e |
| `restart-rush` | 0.37% | 0.15% | 077931f |

With `random --lines`, a viewer lost chunks while a joiner was let in in 5.4% of 2,000 schedules at b90d308, and in 2.7% of 10,008 with permits.
The chunks lost after admission fell from 8.1 to 7.4 for each 1,000 played.
