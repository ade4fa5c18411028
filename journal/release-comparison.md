# Each release beside the last one and the baseline

The newest comparison comes first. Each pair of commits ran alternately on real processes, and each cell is seeds 1 / 2 / 3. No run was dropped or repeated.
No run overloaded the lab unless its table says so.

## 32825817 beside the sixth release and the baseline

The machine was a virtual one with 32 AMD EPYC cores, which ran nothing else. Its host had other tenants. The lab of 32825817 drove both programs by `--umbra`, so one checker judged both.
[The figures](../docs/figures.md#1000-viewers-on-real-processes) have the command for the shortened `totality`.

### With room to spare

| `totality` | dbc555d6 | 32825817 |
| --- | --- | --- |
| The lab was overloaded | yes / no / no | **yes** / no / no |
| Seconds in which peers were starved | 0 / 0 / 0 | **41** / 0 / 0 |
| Chunks lost, of about 65,000 | 0 / 0 / 0 | **15,457** / 0 / 0 |
| Lag p50, s | 1.19 / 1.19 / 1.18 | 1.30 / 1.19 / 1.18 |
| Lag p99, s | 1.45 / 1.40 / 1.39 | 7.91 / 1.40 / 1.37 |
| Longest lag, s | 2.01 / 2.03 / 2.38 | 11.43 / 2.04 / 2.17 |
| Join p99, s | 1.62 / 1.47 / 1.44 | 28.58 / 1.45 / 1.44 |
| Mean depth | 3.18 / 3.14 / 3.15 | 3.70 / 3.14 / 3.16 |
| Overhead, % | 9.5 / 9.4 / 9.5 | 24.8 / 9.4 / 9.4 |
| Cores, all viewers | 11.9 / 10.7 / 11.9 | 13.7 / 11.9 / 12.1 |
| Largest peer, MB | 39.1 / 39.6 / 39.1 | 44.1 / 41.3 / 41.3 |
| Violations | 0 / 0 / 0 | 0 / 0 / 0 |

**On seed 1, 32825817 lost 23.7% of its chunks.** Each commit played `totality`, `crowd-lab` and `wifi-lab` in a row for each seed, and the host's delays were measured only for the three together.
The cores waited 93 / 22 / 123 s for the host with dbc555d6, and 866 / 31 / 12 s with 32825817. So the likely cause is the host, but the run was not traced.
It shows again that a crowd which is short of processor time collapses. It does not show whether dbc555d6 would have done better, since that commit's overload was one stall of 50 ms.
The same seed lost nothing without the archive, below.

On seeds 2 and 3, lag, joining and overhead have not changed. The largest peer takes 2 MB more, and the viewers take 12% and 2% more processor time.

### With a full tree

| `crowd-lab`: 900 programs | dbc555d6 | 32825817 |
| --- | --- | --- |
| Lost, % of about 112,800 | 48.9 / 53.7 / 48.6 | 48.3 / 53.8 / 48.9 |
| Dark seconds | 1 / 0 / 9 | 0 / 0 / 0 |
| Lag p50, s | 1.21 / 1.23 / 1.20 | 1.22 / 1.24 / 1.21 |
| Lag p99, s | 1.89 / 1.94 / 2.03 | 1.90 / 1.83 / 1.80 |
| Longest lag, s | 4.04 / 3.79 / 3.57 | 3.57 / 3.64 / 4.86 |
| First picture p99, s | 4.70 / 3.46 / 4.34 | 3.86 / 3.21 / 3.14 |
| Join p99, which is the wait for the full picture, s | 155 / 154 / 154 | 151 / 156 / 152 |
| Overhead, % | 13.8 / 14.4 / 13.7 | 13.8 / 14.3 / 13.6 |
| Cores, all viewers | 6.8 / 6.9 / 7.0 | 7.9 / 6.8 / 7.5 |
| Largest peer, MB | 33.6 / 32.9 / 32.8 | 35.2 / 34.8 / 34.5 |
| Violations | 0 / 0 / 0 | 0 / 0 / 0 |

Both commits met every limit, and lost nothing after admission. The share of the full picture has not changed, since programs that cannot relay stand in for the phones here.
The first picture comes sooner on every seed. Memory is 2 MB higher, and the median processor time 9% higher.

### With phones on Wi-Fi

Both commits played the same file. The page of dbc555d6 never relays on a phone, whatever its connection. The whole crowd arrives before the measuring begins, so there is no figure for joining.

| `wifi-lab`: 30 real pages and 70 programs | dbc555d6 | 32825817 |
| --- | --- | --- |
| Phones that fed others | 0 / 0 / 0 | 24 / 26 / 25 |
| Lost, % of about 5,600 | 74.6 / 74.5 / 75.4 | 42.4 / 33.1 / 32.1 |
| Dark, % | 20.6 / 21.7 / 18.2 | 0 / 0 / 0 |
| Lag p50, s | 1.23 / 1.24 / 1.32 | 1.21 / 1.20 / 1.20 |
| Lag p99, s | 2.53 / 2.75 / 2.40 | 1.49 / 1.75 / 1.54 |
| Overhead, % | 17.1 / 17.4 / 16.8 | 20.6 / 20.7 / 19.7 |
| Cores, all viewers | 4.5 / 4.3 / 5.5 | 9.0 / 9.2 / 9.4 |
| Largest browser, with shared memory counted several times, MB | 895 / 897 / 899 | 954 / 957 / 956 |
| Violations | 0 / 0 / 0 | 0 / 0 / 0 |

Relaying phones give everybody a picture, and more than double the seconds in full. They cost twice the processor time and 3 points of overhead.
The scenario was written so that the phones must relay, so this is the gain where it is largest.

### A drop, a takeover and a regional cut

The crowd is that of `origin-line-drops-lab` at twice the size: 592 programs and 4 servers, of which at most 349 played the full picture at once. The fault comes at 40 s of 80, while people still join.

```sh
sed -E '/^\[\[fault/,$d; s/\[5, 35\]/[3, 22]/; s/\[45, 80\]/[32, 62]/; s/from_s = 42/from_s = 30/
  s/duration_s = 95/duration_s = 80/' scenarios/origin-line-drops-lab.toml > full.toml
fault() { cat full.toml; printf '%s\n' '[[fault]]' 'at_s = 40' "$@"; }
fault 'do = "mute"' 'who = "origin"' 'for_s = 3' > drop.toml
fault 'do = "vanish"' 'who = "origin"' '[backup]' 'upload_mbps = 30' > takeover.toml
fault 'do = "partition"' 'who = "crowd:servers"' 'share = 0.5' 'with = 0.33' 'for_s = 15' > cut.toml
sudo bin/umbra-lab run drop.toml --scale 2 --umbra bin/umbra --seed 1 --report r.json
```

*Never* means not in the 37 s that were left of the run.

| Nothing leaves the origin for 3 s | dbc555d6 | 32825817 |
| --- | --- | --- |
| Back at the usual lag, s | never / 26 / never | 3 / 3 / 3 |
| The last viewer was within 8 s of live, s | 32.3 / 16.4 / 33.9 | 5.7 / 4.7 / 5.1 |
| Lost, % of about 15,200 | 45.5 / 53.7 / 46.3 | 41.4 / 51.1 / 43.4 |
| Seconds lost after admission | 50 / 6 / 34 | 0 / 0 / 24 |
| Dark seconds | 2 / 0 / 0 | 0 / 0 / 0 |
| Dark among the excused seconds, % | 0.048 / 0.036 / 0.156 | 0 / 0 / 0 |
| Lag p50, s | 5.35 / 2.70 / 5.59 | 1.45 / 1.28 / 1.24 |
| Lag p99, s | 6.69 / 5.56 / 6.62 | 2.00 / 1.97 / 1.76 |
| First picture p99, s | 7.9 / 8.8 / 6.6 | 4.6 / 4.6 / 6.4 |
| Overhead, % | 19.6 / 17.6 / 23.9 | 16.6 / 17.8 / 16.6 |
| Cores, all viewers | 8.3 / 6.2 / 7.6 | 6.2 / 5.5 / 5.7 |
| Largest peer, MB | 33.7 / 32.2 / 33.3 | 34.5 / 34.5 / 34.7 |
| Violations | 1 `lost-to-joiner` / 0 / 1 `wrong-figure`, for behind | 0 / 0 / 0 |

| The origin is destroyed, and a backup takes over | dbc555d6 | 32825817 |
| --- | --- | --- |
| Back at the usual lag, s | 15 / 7 / 17 | 9 / 8 / 7 |
| Lost, % of about 23,500 | 42.0 / 50.5 / 45.1 | 41.2 / 51.0 / 43.0 |
| Seconds lost after admission | 0 / 0 / 0 | 0 / 0 / **43** |
| Dark seconds | 1 / 0 / 0 | 0 / 0 / 0 |
| Lag p50, s | 1.46 / 1.31 / 1.36 | 1.32 / 1.29 / 1.26 |
| Lag p99, s | 4.24 / 4.26 / 5.35 | 3.56 / 3.76 / 3.39 |
| First picture p99, s | 4.3 / 4.0 / 3.1 | 5.9 / 2.8 / 3.8 |
| Overhead, % | 16.3 / 17.0 / 19.0 | 15.8 / 16.6 / 15.7 |
| Cores, all viewers | 7.9 / 6.5 / 7.0 | 6.7 / 6.3 / 6.6 |
| Largest peer, MB | 35.4 / 35.7 / 37.1 | 37.1 / 37.2 / 36.2 |
| `lost-to-joiner` | 2 / 0 / 0 | 0 / 0 / 0 |
| `wrong-figure`, for archived | 1 / 1 / 1 | 1 / 1 / 1 |

In all six runs, the backup gave no count of archived items from the takeover to the end, and the checker wants one within 5 s. It showed no false number.
This crowd has no keepers and the first origin never returns, so the backup probably has nobody to catch up from. That was not traced.

| Half the servers and a third of the viewers are cut off for 15 s | dbc555d6 | 32825817 |
| --- | --- | --- |
| Back at the usual lag, s | 0 / 7 / 4 | **6 / 7 / 9** |
| The last viewer was within 8 s of live, s | 4.8 / 5.6 / 3.9 | 4.5 / 4.8 / 3.9 |
| Lost, % of about 18,600 | 40.9 / 51.2 / 45.9 | 41.4 / 51.0 / 47.5 |
| Seconds lost after admission | 0 / 0 / 5 | 0 / 0 / 0 |
| Dark seconds | 0 / 0 / 0 | 0 / 0 / 0 |
| Lag p50, s | 1.28 / 1.29 / 1.30 | 1.27 / 1.30 / 1.33 |
| Lag p99, s | 4.24 / 4.50 / 4.89 | 4.15 / 4.35 / 4.97 |
| First picture p99, s | 18.7 / 5.8 / 16.6 | 16.7 / 7.2 / 17.1 |
| Overhead, % | 17.3 / 17.4 / 17.0 | 17.4 / 17.8 / 17.1 |
| Cores, all viewers | 6.3 / 6.2 / 6.4 | 6.7 / 6.2 / 6.6 |
| Largest peer, MB | 32.9 / 33.2 / 33.8 | 35.0 / 34.5 / 35.5 |
| Violations | 0 / 0 / 0 | 0 / 0 / 0 |

The drop is mended, and the takeover's lag is lower on every seed. The cut shows no gain, and its lag comes back 5 to 6 s later on two seeds, though within the 10 s allowed.
This crowd has no churn, and its cut is half as long as that of `region-cut-off`. So it is easier than that scenario, which [misses its limits in the simulator](full-size.md).
The cores waited 305 / 10 / 23 s for the host during the three runs of dbc555d6, and 25 / 6 / 5 s during those of 32825817. That favours the later commit on seed 1.

### Beside 9be77f4

| `totality`, with `--no-archive` | 9be77f4 | 32825817 |
| --- | --- | --- |
| The lab was overloaded | no / yes / no | no / no / no |
| The cores waited for the host, s | 34 / 242 / 6 | 399 / 96 / 17 |
| Chunks lost, of about 65,000 | 0 / 0 / 0 | 0 / 0 / 0 |
| Lag p50, s | 1.21 / 1.21 / 1.19 | 1.20 / 1.19 / 1.18 |
| Lag p99, s | 1.57 / 1.69 / 1.50 | 1.42 / 1.40 / 1.38 |
| Longest lag, s | 2.88 / 3.99 / 2.51 | 2.12 / 2.07 / 2.05 |
| Join p50, s | 1.32 / 1.29 / 1.21 | 0.86 / 0.86 / 0.81 |
| Join p99, s | 2.62 / 2.56 / 2.57 | 1.44 / 1.42 / 1.40 |
| Mean depth | 3.04 / 3.06 / 3.04 | 3.16 / 3.13 / 3.14 |
| Overhead, % | 12.1 / 12.2 / 12.0 | 9.4 / 9.4 / 9.4 |
| Cores, all viewers | 8.8 / 9.0 / 8.5 | 12.0 / 11.4 / 11.3 |
| Median peer, MB | 19.8 / 19.8 / 19.7 | 30.8 / 30.8 / 30.6 |
| Largest peer, MB | 21.7 / 22.7 / 21.6 | 32.6 / 32.9 / 32.4 |
| Violations | 4 / 4 / 4 | 0 / 0 / 0 |

Lag, joining and overhead are better on every seed. Depth, memory and processor time are worse on every seed: a peer takes 11 MB more, and the median processor time is 29% higher.
The baseline's violations are all `wrong-figure`, for four figures that today's checker does not find on its console.

## Protocol 3 beside the last release

The method from here on is that of [the earlier figures](earlier-figures.md#1000-viewers-on-real-processes).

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

## Protocol 3 beside the baseline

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

[The figures](earlier-figures.md#1000-viewers-on-real-processes) have the third of three sets. With plenty of room, lag and loss have not changed, and a peer takes 3 MB more.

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
