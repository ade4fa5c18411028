# Protocol 3 beside the last release and the baseline

The method is that of [the figures](../docs/figures.md#1000-viewers-on-real-processes). Each pair of commits ran alternately, and each cell is seeds 1 / 2 / 3.
No run overloaded the lab unless its table says so.

## Beside the last release

Each commit ran in its own lab, with the archive on. No run had a violation or lost a chunk, of about 65,000 owed in each.

| `totality`: a 60 Mbps origin | b90d308 | bd4fb07 |
| --- | --- | --- |
| Chunks owed | 65,549 / 65,366 / 65,876 | 65,595 / 65,375 / 65,900 |
| Lag p50, s | 1.18 / 1.18 / 1.18 | 1.18 / 1.19 / 1.18 |
| Lag p99, s | 1.43 / 1.39 / 1.45 | 1.39 / 1.39 / 1.38 |
| Lag p99.9, s | 1.70 / 1.55 / 1.62 | 1.65 / 1.62 / 1.59 |
| Longest lag, s | 2.00 / 1.94 / 1.98 | 2.01 / 1.98 / 2.11 |
| Join p50, s | 0.79 / 0.74 / 0.74 | 0.72 / 0.73 / 0.70 |
| Join p99, s | 1.37 / 1.30 / 1.34 | 1.31 / 1.36 / 1.32 |
| Longest join, s | 1.53 / 1.72 / 1.84 | 1.77 / 1.69 / 1.90 |
| Mean depth (best 3.00) | 3.16 / 3.11 / 3.12 | 3.14 / 3.14 / 3.14 |
| Overhead, % | 12.0 / 12.3 / 12.1 | 9.4 / 9.3 / 9.3 |
| Cores, all viewers | 10.6 / 9.5 / 10.1 | 10.0 / 9.7 / 9.7 |
| Median peer, MB | 20.7 / 20.5 / 20.6 | 23.6 / 23.6 / 23.7 |
| Largest peer, MB | 29.4 / 28.3 / 28.6 | 32.3 / 32.1 / 31.7 |

Overhead is better on every seed, by nearly 3 points. Memory is worse on every seed, by 3 to 4 MB a peer, and the longest lag is worse by 0.01 to 0.12 s.
Lag p50, p99 and p99.9, join p99, depth and processor time show no clear change: each median is within the release's range. Join p50 is 0.01 to 0.07 s lower.
The virtual machine's host was busier during the release's seeds 1 and 3: the cores waited 105 s and 226 s for it in all, against 3 to 11 s in the other runs.
That favours bd4fb07. On seed 2, where both were quiet, lag p99 is the same, and bd4fb07 is slightly worse in lag p99.9, join p99, depth and processor time.

The next two tables are of earlier commits.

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
d55e41b and bd4fb07 are from after that change. `branch` was not measured again.

## Beside the baseline

[The baseline](baseline.md) has no archive, so the later commit's lab ran both programs with `--no-archive`. No run lost a chunk, of about 65,000 owed in each.

| `totality`, without the archive | 9be77f4 | bd4fb07 |
| --- | --- | --- |
| Chunks owed | 65,052 / 64,801 / 65,381 | 65,608 / 65,357 / 65,887 |
| Lag p50, s | 1.21 / 1.20 / 1.19 | 1.18 / 1.19 / 1.17 |
| Lag p99, s | 1.55 / 1.50 / 1.49 | 1.38 / 1.39 / 1.38 |
| Lag p99.9, s | 1.81 / 1.69 / 1.70 | 1.58 / 1.57 / 1.64 |
| Longest lag, s | 3.32 / 2.16 / 2.20 | 2.25 / 2.05 / 2.22 |
| Join p50, s | 1.27 / 1.25 / 1.23 | 0.72 / 0.73 / 0.69 |
| Join p99, s | 2.61 / 2.46 / 2.34 | 1.49 / 1.38 / 1.45 |
| Longest join, s | 3.02 / 3.22 / 3.00 | 1.79 / 1.86 / 1.66 |
| Mean depth (best 3.00) | 3.03 / 3.02 / 3.03 | 3.15 / 3.14 / 3.14 |
| Overhead, % | 12.0 / 12.1 / 12.0 | 9.2 / 9.2 / 9.3 |
| Cores, all viewers | 8.8 / 7.9 / 7.8 | 9.3 / 9.1 / 8.9 |
| Median peer, MB | 19.8 / 19.8 / 19.7 | 23.6 / 23.6 / 23.5 |
| Largest peer, MB | 21.9 / 21.9 / 21.8 | 25.8 / 25.2 / 25.2 |
| Violations | 3 / 3 / 3 | 0 / 0 / 0 |

Lag p50, p99 and p99.9, joining and overhead are better on every seed. Depth, memory and processor time are worse on every seed: the median processor time is 15% higher.
Join p99 is also worse than that of the earlier 3edd487, below, by 0.07 to 0.18 s. Those two commits did not run alternately, and the cause was not looked for.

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
In both tables, the baseline's violations are all `wrong-figure`: the checker reads figures from the console, such as `behind` and `archived`, that the baseline does not give.

## In the simulator

| Scenario | Lost at b90d308 | Lost | At |
| --- | --- | --- | --- |
| `alert` | 12% | 0 | 5b5e38e |
| `stampede` | 14.6% | 0.019% | 5b5e38e |
| `restart-rush` | 0.37% | 0.15% | 077931f |

With `random --lines`, a viewer lost chunks while a joiner was let in in 5.4% of 2,000 schedules at b90d308, and in 2.7% of 10,008 with permits.
The chunks lost after admission fell from 8.1 to 7.4 for each 1,000 played. With credit, at bd4fb07, the figures are 1.8% of 10,000 and 4.6.

## The third release, with and without the archive

No run had a violation or lost a chunk, of about 65,000 owed in each. The last column ran with `--no-archive`.

| | `totality`, bd4fb07 | `branch`, c87b2f6 | `totality` without the archive, bd4fb07 |
| --- | --- | --- | --- |
| The origin's upload, Mbps | 60 | 8 | 60 |
| The lab was overloaded | no | no | no |
| Lag p50, s | 1.18 / 1.19 / 1.18 | 1.27 / 1.28 / 1.24 | 1.18 / 1.19 / 1.17 |
| Lag p99, s | 1.39 / 1.39 / 1.38 | 1.82 / 1.75 / 1.67 | 1.38 / 1.39 / 1.38 |
| Lag p99.9, s | 1.65 / 1.62 / 1.59 | 2.02 / 1.95 / 1.92 | 1.58 / 1.57 / 1.64 |
| Join p99, s | 1.31 / 1.36 / 1.32 | 1.59 / 1.74 / 1.57 | 1.49 / 1.38 / 1.45 |
| Mean depth | 3.14 / 3.14 / 3.14 | 4.64 / 4.83 / 4.52 | 3.15 / 3.14 / 3.14 |
| Best possible depth | 3.00 | 4.31 | 3.00 |
| Overhead, % | 9.4 / 9.3 / 9.3 | 9.7 / 9.8 / 9.9 | 9.2 / 9.2 / 9.3 |
| Cores, all viewers | 10.0 / 9.7 / 9.7 | 12.6 / 12.0 / 11.6 | 9.3 / 9.1 / 8.9 |
| Largest peer, MB | 32.3 / 32.1 / 31.7 | 32.9 / 32.0 / 32.2 | 25.8 / 25.2 / 25.2 |

## Two earlier sets beside 2801a211

[The figures](../docs/figures.md#1000-viewers-on-real-processes) have the third of three sets. With plenty of room, lag and loss have not changed, and a peer takes 3 MB more.

In the first set, 7b36a5ea lost nothing in `totality`, with a lag p99 of 1.39 / 1.43 / 1.38 s. 2801a211 had 2.14 / 1.39 / 1.38 s, and its first run was overloaded.

In the second, the virtual machine's host withheld 580 to 3,700 core-seconds from each pair of runs on seeds 1 and 2, and under 8 on seed 3. The lab called all runs of those two seeds overloaded, except the later commit's `crowd-lab` on seed 2.

| | 2801a211 | 63bc465b |
| --- | --- | --- |
| `totality`: lost, % | 87 / 26 / 0 | 68 / 22 / 0 |
| Its violations | 436 / 3 / 0 | 36 / 0 / 0 |
| `crowd-lab`: no picture, % | 64 / 67 / 65 | 16 / 0.016 / 0 |
| Its violations | 0 / 0 / 1 | 266 / 1 / 0 |

So a crowd that stays short of processor time still collapses. Those violations were not traced. `crowd-lab` on seed 2 had one `lost-to-joiner` in the small picture both here and in the third set, with no overload.

## The fifth release beside the fourth

These runs alternated. None had a violation or lost a chunk.

| | `totality`, 4218356f | `totality`, 2801a211 |
| --- | --- | --- |
| The origin's upload, Mbps | 60 | 60 |
| Lag p50, s | 1.18 / 1.19 / 1.17 | 1.18 / 1.20 / 1.17 |
| Lag p99, s | 1.38 / 1.40 / 1.37 | 1.39 / 1.41 / 1.37 |
| Lag p99.9, s | 1.66 / 1.59 / 1.58 | 1.63 / 1.59 / 1.57 |
| Join p99, s | 1.41 / 1.45 / 1.38 | 1.42 / 1.36 / 1.44 |
| Mean depth | 3.15 / 3.14 / 3.14 | 3.14 / 3.15 / 3.16 |
| Best possible depth | 3.00 | 3.00 |
| Overhead, % | 9.3 / 9.5 / 9.5 | 9.3 / 9.5 / 9.3 |
| Cores, all viewers | 10.9 / 10.9 / 10.4 | 10.6 / 10.8 / 9.4 |
| Largest peer, MB | 37.4 / 37.0 / 36.5 | 33.4 / 33.3 / 33.7 |
