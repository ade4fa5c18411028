# The figures of the first release

These were measured on the commits that each row names, up to the first release (09c4f6f). The tree, the wire protocol and
the archive have changed since. [The current figures](../docs/figures.md) say which runs have been repeated.
The commands are those of the time.

The report's keys are defined in [scenarios](../docs/scenarios.md). Lag runs from a chunk's first byte at the source
to its last at the viewer, so it cannot be under 1 s. Each row names the commit that was measured.

Unless a row says otherwise, the machine is a virtual one with 32 AMD EPYC cores and 125 GB. A run marked † was
reported as `overloaded`, so by the lab's own rule its timings do not count. It is listed all the same.

## Live, real processes

### 1,000 viewers beside the baseline

Runs alternate on an otherwise idle machine, and none was dropped. Each cell is seeds 1 / 2 / 3. No run had a
violation, and none lost any of the 215,000 chunks that it owed.

```sh
umbra-lab run scenarios/totality.toml --umbra BUILD --no-archive --seed 1 --report r.json
```

| | `totality`, baseline | `totality`, 608f4b7 | `branch`, baseline | `branch`, 608f4b7 |
| --- | --- | --- | --- | --- |
| Lag p50, s | 1.20 / 1.20 / 1.19 | 1.17 / 1.18 / 1.16 | 1.28 / 1.28 / 1.28 | 1.22 / 1.23 / 1.21 |
| Lag p99, s | 1.41 / 1.41 / 1.41 | 1.35 / 1.36 / 1.33 | 1.73 / 1.58 / 1.70 | 1.71 / 1.90 / 1.57 |
| Lag p99.9, s | 1.54 / 1.58 / 1.60 | 1.47 / 1.47 / 1.45 | 2.07 / 1.75 / 2.25 | 2.18 / 2.04 / 1.92 |
| Join p50, s | 1.20 / 1.21 / 1.18 | 0.69 / 0.71 / 0.69 | 1.22 / 1.21 / 1.25 | 0.72 / 0.75 / 0.72 |
| Join p99, s | 2.32 / 2.41 / 2.39 | 1.35 / 1.35 / 1.32 | 2.55 / 2.44 / 2.62 | 1.26 / 1.36 / 1.32 |
| Mean depth (best 3.03 and 4.34) | 3.06 / 3.04 / 3.03 | 3.15 / 3.13 / 3.11 | 4.37 / 4.35 / 4.33 | 4.51 / 4.60 / 4.44 |
| Moves a departure | 1.33 / 1.36 / 1.30 | 1.10 / 1.16 / 1.18 | 1.61 / 1.71 / 1.47 | 1.38 / 1.59 / 1.34 |
| Overhead, % | 9.5 / 9.6 / 9.3 | 9.3 / 9.5 / 9.2 | 9.7 / 9.8 / 9.6 | 10.0 / 10.2 / 9.8 |
| Cores | 8.0 / 7.9 / 7.9 | 7.6 / 7.8 / 8.0 | 8.2 / 8.1 / 8.4 | 8.1 / 8.1 / 8.0 |
| Largest peer, MB | 21 / 21 / 21 | 21 / 21 / 21 | 21 / 21 / 22 | 22 / 21 / 21 |

None was overloaded. The gains in joining and in lag p50 hold on every seed, and that in lag p99 on `totality`. On `branch`
lag p99 is no better, and on seed 2 it is worse. Depth is worse, as near peers are preferred to strong ones.

### Other scenarios

`umbra-lab run scenarios/NAME.toml --seed N`, with the archive on. Losses are pooled, and the rest is the worst
seed. No run had a violation.

| Scenario | Commit | Lost of owed | Lag p99, p99.9 | Join p99 | Also |
| --- | --- | --- | --- | --- | --- |
| `totality`, seeds 1 and 2 | 57899fe | 0 of 430,056 | 1.35, 1.48 s | 1.32 s | Every chunk archived; 9.6 cores; largest peer 29 MB |
| `chaos`, 5 seeds, the last † | 287a14d | 0 of 627,809 | 1.70, 2.57 s | 11.8 s | All back within 3.2 s; 200 of 200 fetches; 349 of 349 items archived on each; largest peer 35 MB |
| `shortage`, 3 seeds | 287a14d | 0 after admission; 19% while queued | 1.68, 2.21 s | 75 s | Nobody wrongly queued, and all play by 111 s |
| `homes`, 3 seeds | dd60054 | 0 of 311,936 | 1.49, 1.67 s | 1.63 s | |
| `rogues`, on several machines † | 332585f | 0 of 174,520 | 1.88, 2.46 s | 2.06 s | A tenth misbehave |
| `household` | 332585f | 0 of 1,899 | 2.01, 2.30 s | | Pings gain 12 ms (p95) behind a 1 s queue; a competing upload gets 99.5% of the line; `--max-upload 9Mbps` peaks at 8.46 |
| `soak`, an hour, 300 viewers, on 8 cores | 3396733 | 0 of 1,045,492 | 1.32 s | | Goroutines, descriptors and viewers' memory (23 MB) are flat. Keepers grow by 2.4 MB and the origin by 3.3 MB: see [the journal](keeper-memory.md) |

### 10,000 viewers, and the simulator beside them

`scenarios/sites.toml` at 9ecf7fe on 44 machines of 8 cores, with 400 keepers. The machines are north, east, south and
west in turn. At the peak of the rush the west is cut off for 20 s, and at 94.8 s machine 13 is destroyed.

```sh
--site-rtt north:east=40ms,north:south=80ms,north:west=120ms,east:south=60ms,east:west=160ms,south:west=100ms
```

The real run was made once, and was flagged: one machine was short of processor time for 57 s, and the network between
machines paused for up to 435 ms. The largest run with no flag had 1,000 viewers. The simulator played the same file,
sites and lost machine on seeds 1 to 3, at 287a14d.

| | Real † | Simulated |
| --- | --- | --- |
| Most playing at once | 9,733 | 9,836 to 9,838 |
| Violations | 0 | 0 |
| Lost | 0 of 2,012,701 | 0, 1 and 0 of 2,066,000 |
| Lag p50 | 1.24 s | 1.21 s |
| Lag p99 | 1.54 s | 1.44 to 1.45 s |
| Lag p99.9 | 2.11 s | 1.58 to 1.61 s |
| Join p50, p99 (the site that was cut off) | 0.77, 22.5 s | 0.66 to 0.70, 22.1 to 22.3 s |
| Mean depth (best) | 4.43 (4.31) | 4.43 to 4.45 (4.32) |
| Origin's control peak | 3.22 Mbps | 1.97 to 2.09 Mbps |
| Chunks archived | 294 of 294 | 294 of 294 |

Above the 1 s floor, the simulator's lag is 13% lower at p50, 17% at p99 and 46% at p99.9. It charges no time for computing.

## Live, simulated

`umbra-lab sim scenarios/NAME.toml`, seed 1, with no violation.

| Scenario | Commit | Lost of owed | Lag p50, p99, p99.9 | Join p99 | Depth (best) | Origin's control peak |
| --- | --- | --- | --- | --- | --- | --- |
| `eclipse-stations`: `eclipse`, 200,000, with six stations | 440c352 | 0 of 52,910,512 | 1.24, 1.43, 1.54 s | 1.31 s | 6.02 (5.88) | 2.30 Mbps |
| `cold-rush`, 50,000 onto 500 | 440c352 | 0 of 4,823,635 | 1.23, 1.47, 1.68 s | 2.33 s | 5.38 (5.18) | 1.95 Mbps |
| `eclipse-nat`, 75% behind NAT, no archive | 56e98e3 | 0 of 52,876,009 | 1.26, 1.52, 1.69 s | 1.63 s | 6.19 (5.88) | 2.04 Mbps |
| `eclipse --scale 5`, 1,000,000, with a **200 Mbps** origin and no archive | 60d05fb | 2.0% of 263 million, all before admission | 1.26, 1.53, 1.98 s | 82 s | 6.42 (6.16) | 9.63 Mbps |

`eclipse-stations` archived all 444 chunks and 84 files, and has 0.28 refusals a join. It takes 10 minutes and about 18 GB.
At a million, admission breaks first: the 60 Mbps origin takes only 1,500 joins a second. [The journal](a-million.md) has both runs.

| Run | Commit | Result |
| --- | --- | --- |
| `cut` | 287a14d | Nothing lost, inside the subtrees that were cut off or outside |
| `rogues` | 287a14d | Nothing lost. [The journal](bad-peers.md) has harder cases |
| `stampede`, ten times the join rate | 287a14d | Those watching lose nothing. Join p99 is 29.4 s |
| `thin` | 287a14d; 665c96d | Nothing lost; nor down to 1.11 safe slots a viewer |
| `hour`, 5,000 viewers | 153205b | Nothing lost. Mean depth is 4.06 in minutes 5 to 15, and in the last ten |
| `shortage`, its first 125 s, 45 seeds | The tree of a5365f5 | Nothing lost after admission. Four seeds queue 1 to 6 viewers wrongly |
| `umbra-lab random --runs 10000` | 9ecf7fe | No promise broken. In 5 runs the last viewer took 15.2 to 23.1 s to come back, not 15, and in one a joiner was still waiting at the end |

On `branch`, over three seeds, the simulator (287a14d) and the lab agree within 2% on join p99 and depth, and within 7% on lag p50
above 1 s. Lag p99 swings from seed to seed in both: above 1 s the simulator is 15% lower by the mean, and 36% by the median.

## From the camera to the screen

Real programs on loopback, with x264's `zerolatency` and no network delay, on a busy machine.

| To | Lag | `go test ./e2e -v -run` |
| --- | --- | --- |
| `/played`, from RTMP / standard input / SRT | 1.0 / 1.05 / 1.15 s | `LagFromTheCamera` |
| The page in Chromium, three hops down | 2.2 to 2.7 s | `PictureThreeHops` |
| mpv, on `/live.ts` / HLS | 1.6 / 2.6 to 2.9 s | `PlayersPlayThroughFaults` |
| VLC, on `/live.ts` / HLS | 2.1 / 5.1 s | `PlayersPlayThroughFaults` |

mpv and VLC keep a stall as delay: after 6 s without the encoder, VLC on HLS lagged 10.2 s.
Firefox, and waking from sleep, were [tried once](other-systems.md).

## The archive

| Run | Result |
| --- | --- |
| `umbra-lab run scenarios/archive.toml`, seeds 1 to 3, at 287a14d | Each: no violation, 271 of 271 archived, none of 240 fetches failed, at least 5 copies, no live chunk lost |
| The same, timings | A chunk is archived in 0.31 s (p99). A station fills 90% of 20 Mbps. A file leaves its source 1.08 to 1.09 times |
| The same, memory | The largest peer has 32 to 34 MB |
| `umbra-lab sim scenarios/hot-file.toml`, seeds 1 to 5, at d24a392 | All 1,000 clients get one 5 MB file, 99% of them within 45 to 47 s. With the show still on (seed 1): 55 s, and no live chunk lost |
| `umbra-lab run scenarios/large-fetch.toml`, 8 runs up to 16eaefa, two † | A fetch of 200 MB fills 87 to 93% of 50 Mbps. The file left its source 1.05 times |
| 3 TB in 100,000 files on 1,000 keepers: `go test ./internal/archive/membership -run '^$' -bench FullSize -cpu 2`, before 60d05fb | A keeper opens the catalogue in 0.40 s, lists it in 0.34 s, and finds holders in 0.27 s |
| Real power loss, six times, on the origin, all three keepers or both (de0623b, four machines) | Each keeper alone gave back all 1,105 archived items |
| 51.2 GB in 15,421 files on 31 machines; the origin and two holders destroyed (bab5471) | All came back bit-exact. Adding took 408 s, and one of seven stations had to be run again |

Unshaped on loopback at 3396733, on an idle machine with one disk under the origin and three keepers. There were three
runs, and every fetched file was compared bit for bit.

```sh
go build ./cmd/umbra && go run ./tools/archivebench -umbra ./umbra    # needs rsync and 50 GB
```

| | umbra | Its memory | rsync |
| --- | --- | --- | --- |
| Add 10 GB, as three synced copies | 38.9 to 40.1 s | 58 MB | 38.9 to 54.7 s; 14.3 to 15.5 s for one copy |
| Get 10 GB | 8.8 to 9.2 s | 83 MB | 9.8 to 10.9 s |
| Add 20,000 files of 1 to 8 kB | 1.6 to 1.8 s | 68 MB | 14.4 to 22.0 s for one copy |
| Get 20,000 files | 2.7 to 2.9 s | 130 MB | 2.0 to 2.3 s |

Keepers peak at 58 MB there. On the large file umbra uses 5 to 8 times rsync's processor time.

### 90 days, modelled

The real placement code (35b8e21), with the default of five copies, on 1,000 keepers of 20 GB. 70% are off for 8 hours a
night, and 1% a day leave for good. Nothing is lost in any row. The aim is that 99.9% can be fetched at any hour.
Each row is the worst of seeds 1 to 3. Keepers start with the first file unless the row says otherwise.

```sh
go test ./internal/archive/placement -run '^$' -bench NinetyDays -benchtime 1x -timeout 0   # 39 runs of about 2 minutes
```

| Time zones | Keepers | Fetchable in the worst hour | Repair a day |
| --- | --- | --- | --- |
| 8 hours apart | On computers that were on the night before | 99.998% | 214 GB |
| 1 and 3 hours apart | Likewise | 99.989% | 214 GB |
| 1 and 3 hours apart, bedtimes off by up to 2 hours | Likewise | 99.984% | 264 GB |
| 5 and 7 hours apart | Likewise | 99.992% | 214 GB |
| One zone | Likewise | 99.986% | 213 GB |
| 1 and 3 hours apart | Started a day early | 99.986% | 205 GB |
| 8 hours apart | On computers just switched on | 99.981% | 206 GB |
| 1 and 3 hours apart | Likewise | **98.2%** at first, 99.983% after day 3 | 210 GB |
| One zone | Likewise | **93.6%** at first, 99.991% after day 3 | 214 GB |
| 1 and 3 hours apart | A tenth of the sleepers leave the computer on and stop the keeper | **99.2%** at first, 99.983% after day 3 | 224 GB |

Keepers copy 11 to 18 TB among themselves in the first 80 hours, and their disks end 83% full.
