# The figures up to the sixth release

This was the manual's page of figures at the sixth release. It has the runs on earlier commits that [today's page](../docs/figures.md) leaves out.

Each figure names the commit that was measured. The machine is a virtual one with 32 AMD EPYC cores and 125 GB.
*Lag* runs from a chunk's first byte at the source to its last at the viewer, so it cannot be under 1 s. *p50* is the median, and
*p99* is the value that 99% stay within. [Scenarios](../docs/scenarios.md) defines the other terms.

Figures at 6ee7f32 are from before the second release, b90d308. The archive has changed since.
The commits with seven characters are from earlier releases, and their figures have not been measured again.

## 1,000 viewers on real processes

The programs are real, and [the lab](../docs/lab.md) emulates their links on one machine. They ran on an otherwise
idle machine. Each cell is seeds 1 / 2 / 3, and no run was dropped.

The scenarios were shortened from 300 s to 110 s. They keep the rush of 600 viewers in 10 s, the churn and every kind of fault, but the
faults come closer together. So these figures cannot be compared with those of a full run. For `branch`, change the scenario's name:

```sh
go build -o bin/ ./cmd/umbra ./cmd/umbra-lab
sed -E 's/duration_s = 300/duration_s = 110/; s/from_s = 30/from_s = 15/; s/every_s = 45/every_s = 20/
  s/\[10, 60\]/[10, 30]/; s/\[90, 100\]/[40, 50]/; s/\[30, 300\]/[15, 110]/
  s/at_s = 98/at_s = 48/; s/at_s = 130/at_s = 58/; s/at_s = 150/at_s = 66/
  s/at_s = 170/at_s = 72/; s/at_s = 220/at_s = 88/' scenarios/totality.toml > short.toml
sudo bin/umbra-lab run short.toml --umbra bin/umbra --seed 1 --report r.json
```

No run had a violation or lost a chunk, of about 65,000 owed in each, and none overloaded the lab. The runs of the first two columns alternated.

| | `totality`, b82ae4a2 | `totality`, 19e39266 | `branch`, c87b2f6 |
| --- | --- | --- | --- |
| The origin's upload, Mbps | 60 | 60 | 8 |
| Lag p50, s | 1.18 / 1.19 / 1.17 | 1.19 / 1.19 / 1.18 | 1.27 / 1.28 / 1.24 |
| Lag p99, s | 1.38 / 1.40 / 1.38 | 1.62 / 1.39 / 1.39 | 1.82 / 1.75 / 1.67 |
| Lag p99.9, s | 1.62 / 1.62 / 1.62 | 1.84 / 1.61 / 1.55 | 2.02 / 1.95 / 1.92 |
| Join p99, s | 1.46 / 1.45 / 1.39 | 1.69 / 1.41 / 1.42 | 1.59 / 1.74 / 1.57 |
| Mean depth | 3.14 / 3.13 / 3.15 | 3.15 / 3.15 / 3.16 | 4.64 / 4.83 / 4.52 |
| Best possible depth | 3.00 | 3.00 | 4.31 |
| Overhead, % | 9.4 / 9.4 / 9.4 | 9.3 / 9.4 / 9.5 | 9.7 / 9.8 / 9.9 |
| Cores, all viewers | 11.4 / 10.9 / 10.8 | 12.2 / 11.1 / 11.3 | 12.6 / 12.0 / 11.6 |
| Largest peer, MB | 39.3 / 38.8 / 39.2 | 37.3 / 37.0 / 37.0 | 32.9 / 32.0 / 32.2 |

The fixes since the fifth release, 19e39266, cost each peer about 2 MB, and show no other cost here. They show no gain either, since the virtual machine's host was busier during that release's runs.
What they cost `crowd` has not been measured. [The journal](bugs/README.md) gives each fix's cost in availability.

[The journal](release-comparison.md) has earlier releases, the baseline, and a set of runs on an overloaded machine.

## Large crowds in the simulator

Each row is one run of `umbra-lab sim` on the scenario's own seed. The origin has 60 Mbps. Control is the peak of its traffic beside the stream.
*Near* marks a run on a working branch that differed from that commit by a few changes.

| Scenario | Commit | Lost | Lag p99, s | Join p99, s | Control, Mbps | Misses |
| --- | --- | --- | --- | --- | --- | --- |
| `eclipse`: 200,000 | 7b36a5ea | 0 of 52.9 million | 1.46 | 1.43 | 2.8 | |
| `alert`: 80,000 behind NATs | bd4fb07 | 0 of 6.8 million | 1.55 | 1.9 | 2.6 | Overhead is 10.4%, where the target is 10%. Probes are 2.1%. |
| `stampede` | Near 1e19fe1 | 0.038% | 1.49 | 8.2 | 4.5 | The target for joining is 8 s |
| `wild --scale 200`: 200,000 | Near 312e441 | 0 of 34.6 million | 2.11 | 3.0 | 4.5 | |
| `eclipse-failover`: 200,000, and the first origin is lost | 6cf4cdb | 10 of 52.9 million, all before admission | 2.66 | 2.4 | 1.2 | |
| `restart-rush`: 200,000, and the only origin is away for 15 s | Near 2af1e1f, before relays gave credit | 803 of 48.1 million | 2.38 | 17.7, with the outage | 5.99 | |
| `public`: 200,000, mostly browsers, and 60 servers | 884df82a | 20 of 52.6 million | 2.02 | 4.29 | 6.4 | The limits are 4 s for joining and 6 Mbps for control |
| `public --scale 0.25`: 50,000 | Near 1e19fe1 | 2 of 13.1 million | 2.03 | 3.9 | 3.2 | |
| `million --scale 0.25`: 250,000 | Near 312e441 | 19 of 37.5 million | 1.46 | 1.85 | 0.8 | |
| The first 95 s of `million`: 327,000, at 4,400 a second | Near 1e19fe1 | 0 of 6.4 million | 1.50 | 2.05 | 2.5 | Once, the console showed a queue of 5 for at least 7 |

The whole of `million` has not been run on this protocol. It would need about 85 GB, and two hours on 8 cores.
A shorter form of `restart-rush`, near 1e19fe1, lost 1,001 chunks with 5.6 Mbps of control. The checker reported `joiner-before-need` six times in it, all within 4 s of the restart.

## A crowd of phones

Each row is one run in the simulator, with both pictures. *Lost* is the share of seconds that were not at full quality, and *dark* the share with no picture.

| Scenario | Commit | Lost | Dark | First picture p99, s | Control, Mbps | Misses |
| --- | --- | --- | --- | --- | --- | --- |
| `crowd-small`, seed 1 | 1251ba6c | 60.3% | 0.0009% | 5.04 | 3.3 | One viewer lost seconds while a joiner was let in. None did at 63bc465b |
| `crowd-small`, seed 2 | a7310e08 | 62.6% | 0.0006% | 5.28 | 3.0 | |
| `crowd-small`, seed 3 | a7310e08 | 61.0% | 0.0003% | 5.31 | 3.0 | |
| `crowd`: 200,000 | 4218356f | 62.0% | 0.007% | 5.68 | 4.3 | It meets its limits |
| `crowd --scale 5`: 1,000,000 | 0b1b3777 | 64.0% | 0.014% | 5.67 | 5.9 | The limit for lost is 63%. The console's queue was wrong in five readings, and 39 viewers were wrongly sent away, 37 of them after the servers failed |
| `big-server-lost` | Near 63bc465b | | 0.007% | | 14.7 | |

The million has not been run whole with [the rules that use more of the room](small-room.md#putting-idle-room-to-use), which the rows above it have.

`umbra-lab run scenarios/crowd-lab.toml` plays such a crowd on 900 real processes. It ran at 4218356f on an idle machine, and met its limits each time. At 2801a211, 64 to 67% of its seconds had no picture.

| Seed | Lost | Dark seconds, of about 112,700 | First picture p99, s | Violations |
| --- | --- | --- | --- | --- |
| 1 | 47.6% | 0 | 3.81 | None |
| 2 | 53.4% | 15 | 3.25 | One viewer lost seconds while a joiner was let in |
| 3 | 49.3% | 7 | 3.82 | None |

## Ten thousand real processes beside the simulator

`crowd-machines` is a twentieth of `crowd`, with 60 real browsers. It ran once at 0f592283 on 64 virtual machines of 8 cores, whose speeds differ by up to a factor of two.
One machine was destroyed, and the lab cut another off for 20 s. Both sides met the scenario's limits. The lab called its run overloaded, since one machine was starved for 43 s.

| | Real processes | Simulator |
| --- | --- | --- |
| Seconds not at full quality | 57.3% | 55.8% |
| Seconds with no picture, of 1.33 million | 104 | 58 |
| First picture, p50 and p99 | 1.60 s, 4.06 s | 1.51 s, 3.65 s |
| Lag, p50 and p99 | 1.36 s, 3.97 s | 1.27 s, 2.36 s |
| Changes of picture a minute | 0.24 | 0.21 |
| Copies for each building, mean | 1.08 | 1.07 |
| The origin's peak of control traffic | 1.54 Mbps | 1.11 Mbps |
| Violations | 9, all about saying "behind" or "live" on time | 0 |

[The journal](crowd-on-machines.md) has those violations, and two earlier runs that a fault in the lab spoiled.

## A rush, a lost server and shared lines, on real processes

The lab ran d34e4f0 on virtual machines with 8 cores. The first two rows are one run each, on 21 machines. Both count as overloaded,
because the switch was over 5 ms late on four of them.

| Scenario | Result | Limits |
| --- | --- | --- |
| `nat-rush`: 3,020 viewers, 160 joiners a second, a 6 Mbps origin | Join p50 1.20 s, p99 3.24 s, longest 7.5 s. None of 98,935 chunks lost. | Met |
| `server-lost`: a relay with 442 children vanishes | None of 51,607 chunks lost. The longest lag was 5.6 s. | Met |
| `shared-lines`, seeds 1 to 20 | No admitted viewer lost a chunk. | Met |
| `operator-player`, seeds 1 to 20 | In one run, on an overloaded machine, admitted viewers lost 7 chunks. | Met in 19 |

## Real screens in one building

Each building's router had no hairpin, and other work kept the machine busy. A *copy* is the stream's own bytes, counted once.

| What ran | Commit | Lost | Copies on the line |
| --- | --- | --- | --- |
| 250 programs behind 10 Mbps, whose feeder fails twice: `umbra-lab run scenarios/school-lab.toml` | 3190063e | 0 of 19,521 seconds | 1.05 |
| Eight Chromium and four Firefox behind 5 Mbps, whose feeder is killed: `go test ./e2e/carriers -run TwelveTabs -v`, four runs | 00596814 | Nothing | 1.18 to 1.35, with all headers |

## The simulator's cost

The first 34 s of `crowd --scale 5` have 100 servers, 130,000 viewers and 74 million packets. With the protocol of e31b68fb and the simulator of 84734b52, they took 41 to 46 s in three runs on a quiet machine.
That is 15 µs of processor time for a packet. They needed 8.4 GB with `GOGC=54`, which is the room for garbage that a million viewers get.
The whole of `crowd --scale 0.1` took 26 minutes of processor time at 5f5bf9e8, and ended with a live heap of 1.1 GB.
On a machine that was shared with other work, the whole of `crowd` took 34 minutes and 26 GB, and `crowd --scale 5` took 72 minutes and 85 GB with `GOMEMLIMIT=82GiB`, where the goal is an hour. It used 25 hours of processor time.

`eclipse` took 5.1 hours of processor time and about 20 GB at 7b36a5ea, on a busy machine. A schedule of `random --lines` takes about 1.4 s of one core.

## Difficult lines and shortages

[The scenarios](../docs/scenarios.md) have up to 1,000 viewers, and `nat-rush` 3,000. The simulator played seeds 1 to 5 at bd4fb07. Each cell is the worst seed.
*Lost* includes the time that joiners wait in the queue.

| Scenario | Lost | Chunks lost after admission | Lag p99, s | Join p99, s | Room used | Limits |
| --- | --- | --- | --- | --- | --- | --- |
| `totality` | 0 | 0 | 1.38 | 1.4 | | Met |
| `wild` | 0 | 0 | 1.87 | 2.8 | | Met |
| `far` | 0 | 0 | 4.07 | 4.8 | | Met |
| `narrow` | 0 | 0 | 2.19 | 2.8 | | Met |
| `fibre` | 0 | 0 | 1.29 | 1.8 | | Met |
| `nat-rush` | 0 | 0 | 1.59 | 3.8 | | Two seeds miss for joining |
| `browsers` | 0 | 0 | 1.47 | 4.3 | | Met |
| `households` | 31% | 0 | 1.57 | Queued | 0.91 | Met |
| `hard-nat` | 10% | 0 | 1.94 | Queued | 0.94 | Met |
| `just-enough` | 0.017% | 0 | 1.58 | 7.3 | 0.96 | Met |
| `sagging-relays` | 9.9% | 34 | 5.61 | Queued | 0.94 | Met |

These were played just before 2dc10ed, with its rules. Each cell is the worst seed.

| Scenario | Seeds | Chunks lost after admission | Lag p99, s | Join p99, s | Room used | Limits |
| --- | --- | --- | --- | --- | --- | --- |
| `few-liars` | 1 to 10 | 18 | 3.93 | Queued | 0.90 | Met. On one seed, a viewer named the wrong parent. |
| `weak-first` | 1 to 5, and 7 | 0 | 1.79 | 4.3 | 0.72 | Two seeds miss for joining or depth |
| `long-stalls` | 7 | 2 | 4.28 | 4.4 | 0.99 | The console counts too few |

`relays-restart` meets its limits. On seeds 7 to 10 it lost 1.8 to 2.1% of the chunks after admission, with a join p99 of under 6 s ([method](bugs/restarted-relays-regrow-slowly.md)).
At 0220a61, `narrow-relays` lost nothing after admission on seeds 1 to 7, with a lag p99 of up to 3.15 s. On one of them, a viewer named the wrong parent.
At 627a9e84, [`long-stalls`](bugs/counts-lost-in-a-stall.md) meets its limits. [`weak-first`](bugs/rush-doubles-a-thin-tree.md) misses them on five of five seeds, where 2801a211 missed on one.

With a fifth fewer relays, `just-enough` uses 0.93 to 0.94 of the room on those seeds. The target is 0.95. With the NATs of `hard-nat` it uses 0.77 to 0.89,
and with the Wi-Fi of `wild` 0.84 to 0.85, where the target is 0.90. [The journal](credit.md#filling-the-tree) has the trade-offs.

## Random fault schedules

`umbra-lab random` plays them in the simulator, with both pictures. Their seeds played no part in tuning. In the first and last rows, each schedule counts once, for its first violation.

| Schedules | Commit | Failed |
| --- | --- | --- |
| 120 plain, from 5,000, without the archive | 13eba630 | 4. In 3 a viewer was not back within 15 s, and 1 had `sent-away`. |
| 2,000 with `--lines`, which adds shortages and difficult lines, from 1,200,001 | aeddef61 | 24. In 21 a viewer lost seconds while a joiner was let in, and 4 had `sent-away`. One had both. |
| 1,000 with `--backup`, from 70,001 | 63bc465b | 45. No second was played twice or live from off air, and none that was archived was lost. **In 1 the replay kept a second from off air.** In 36 a viewer was not back within 15 s, in 3 one said "ended" or "behind" for too long, and in 3 items were still unarchived at the end. 1 had `sent-away`, and in 1 the origin had a child too many. |

With `--lines`, 6.0 chunks were lost after admission for each 1,000 played, and 0.9 seconds were dark. The mean room used was 0.756, with the upload that carried the small picture counted as idle.
[The journal](random-faults.md#rates-at-earlier-commits) has the rates at earlier commits.

| When | What happened in the simulator |
| --- | --- |
| The origin restarts with its clock set back | Viewers lost nothing, and none of 30,200 said "Behind" for over 3 s. One that has no answer before the origin stops again says it until the next start. |
| Most round trips are over 600 ms, and 3% of packets are lost | Up to 0.06% of chunks were lost, and joins took up to 7 s, in three runs with 315 viewers ([causes](adaptive-timeouts.md)). |

## Beside other traffic

At 6bd03ea, an upload by simulated TCP Reno got these shares of a relay's line in `household`, on seeds 1 to 6. Nobody lost a chunk.

| Queue | 40 ms | 100 ms | 1 s | CoDel, where it gets 85% alone |
| --- | --- | --- | --- | --- |
| Share | 99 to 100% | 92 to 100% | 95 to 97% | 70 to 84% |

On real processes at bfdda75, seed 1 gave 93, 82 and 98% behind 40 ms, 100 ms and 1 s.
In `short-queues`, on seeds 1 to 64, the worse of the two uploads got at least 70% in 61 runs, and never under 65%. In one run a viewer lost 6 chunks,
when its parent gave way in the same second in which a download began in its own home.

`go test -v ./e2e/carriers -run 'CoDel|BesideADownload'` uses real processes and the kernel's
CUBIC and BBR. On 10 Mbps with CoDel, beside a relay with three children, an upload's share was measured from its 10th to its 25th second, at 6cb96352 on a busy machine. BBR got over 80% in all 16 runs. CUBIC usually got 87%, but under 70% in 8 of 52 runs.

## One relay with many children

`go run ./tools/relaybench -by rtp` gives a real relay cores of its own, and feeds stand-ins for browsers over loopback. It checks every chunk at every child.
The two commits ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores. Each run measured 8 s, and no child lost a chunk from its first one on.

| Case, and its flags | Commit | Children | Cores used | Memory for each | Lag p99, s |
| --- | --- | --- | --- | --- | --- |
| Full picture: `-cores 5 -children 800` | 2801a211 | 800 | 0.67 / 0.64 / 0.65 | 28 to 29 kB | 1.04 |
| `-cores 7 -children 800` | 97b626cf | 800 | 0.62 / 0.64 / 0.69 | 29 to 34 kB | 1.03 to 1.04 |
| `-cores 5 -children 4000 -upload 12Gbps -too-many` | 97b626cf | 4,000 / 4,000 / 3,996 | 2.91 / 2.70 / 3.25 | 20 to 21 kB | 1.06 to 1.09 |
| `-cores 1 -children 3000 -too-many` | 97b626cf | 1,328 / 1,284 / 1,196 | 0.69 / 0.69 / 0.77 | 31 to 33 kB | 1.04 to 1.06 |
| Small picture: `-small -cores 2 -children 2650 -too-many` | 97b626cf | 2,650 | 0.47 / 0.46 / 0.59 | 20 to 22 kB | 1.65 to 1.78 |
| `-small -cores 6 -children 15000 -joins 600 -too-many` | 97b626cf | 15,000 / 15,000 / 14,996 | 3.06 / 2.92 / 3.46 | 18 to 19 kB | 1.84 to 2.22 |
| Five programs: `-by udp -children 5`, for 15 s | 2801a211 | 5 | 0.016 / 0.014 / 0.015 | | 1.03 |
| The same | 97b626cf | 5 | 0.016 / 0.014 / 0.017 | | 1.03 |

The origin signs a chunk's last slice 1.0 s after the chunk begins, and 1.6 s after on the small picture. The rest of the lag is the relay's and the stand-ins'.
A small chunk is made once the full one is whole, and goes out at 1.5 times its rate. The benchmark runs no ffmpeg, which would add about 0.4 s.
The 4,000 take 8.9 Gbps. The declared upload is higher because the tree keeps a margin and a reserve. No real network card has been tried.

| Handshakes beside 800 children: `-cores 7 -storm 1500` | Completed in a second | Further cores | Time for one, p99 |
| --- | --- | --- | --- |
| 2801a211 | 210 / 210 / 211 | 0.58 / 0.49 / 0.56 | 5.8 s |
| 97b626cf | 1,498 / 1,499 / 1,500 | 1.33 / 1.30 / 1.51 | 0.01 s |

At 1f83890, one relay fed 400 children on four other virtual machines for ten minutes, while a tenth of them vanished and were replaced each minute.
They played 240,957 chunks and lost none. Lag p99 was at most 1.17 s, and the relay used 0.53 cores.

## A backup origin

At 6cf4cdb, unless a row says otherwise. [The journal](takeover.md) compares the ways of deciding to take over, and shows what saturated cores do.

| Run | Result |
| --- | --- |
| `run failover`, seeds 1 to 3, on 7 machines with 56 cores | None of 157,000 chunks lost in any. Lag p99.9 2.89, 2.11 and 2.99 s. Join p99 2.45, 2.70 and 2.20 s. Nothing unarchived. The lab called seeds 2 and 3 overloaded, because the network between the machines was up to 91 ms late in one second. |
| `sim failover`, seeds 1 to 8, with the rule of 61ee492 | None of 157,000 lost in any. Lag p99.9 2.81 to 3.10 s, and at most 3.46 s. Join p99 2.18 to 2.69 s. |
| `sim hiccups`, seeds 1 to 8, at eaebb98 | No takeover in the eight hours, and none of 2.8 million chunks lost |
| `sim wild` for an hour, with a 20 Mbps backup, at bd4fb07 | No takeover, and none of 3.3 million chunks lost |

In the next runs, each origin and each of three keepers had a machine of its own. ffmpeg fed both origins from one keeper's machine, where Chromium watched.
The measurements are those of TestThePictureOutlivesTheFirstOrigin, one run each. The page was never reloaded, and the export had each frame once.

| The first origin | The picture stood still for at most |
| --- | --- |
| Its machine is destroyed | 0.07 s |
| It is frozen for 12 s, and then takes the show back | 0.08 s |
| It loses its source | 0.47 s |

## Directing a show

Six ffmpeg feeds of 1.7 Mbps with a keyframe each second, one relay and 12 viewers, as real processes on loopback on a busy 32-core machine. `/status` was read every 20 ms.

| From | Until | Tries | Time |
| --- | --- | --- | --- |
| An announcement | A viewer two hops down has it. Its page looks every 0.25 s. | 20 | 0.1 to 1.1 s |
| A cut | That telescope is on air | 12 | 0.2 to 0.9 s |
| The encoder on air is frozen | The next is on air | 4 | 1.0 s, and no viewer had a gap |
| The relay is killed, and 8 viewers have no place | `lost_share` leaves zero. It settled at 0.67 after 15 s. | 1 | 6.4 s |

At 1b1072e, 20 announcements reached the screen of a viewer in the queue after 0.3 to 1.3 s, both on a program's page and on the page that needs no install.
That was Chromium on loopback, with two viewers waiting. A long queue has not been timed on real processes.

A single encoder that was frozen for 2 to 6 s cost its viewer none of 51 chunks. After 12 s and 25 s the viewer skipped 11 and 24, and the origin kept all 51 for the archive.

## Sending from a field site

[The recipe](../docs/event-day.md#7-connect-the-camera) ran behind a symmetric NAT, on a line of 8 Mbps with no added delay. It fed two origins, with three keepers and a viewer, on a busy machine.
These are four runs of `UMBRA_LARGE_TESTS=1 go test ./e2e -v -run TestAFieldSiteLosesNoFrame`: three at e5fdb854, and one with the sender of 8646d6c7.

| Fault | Result |
| --- | --- |
| None | The viewer's lag is 1.0 to 1.1 s. |
| A change of address, and drops of 1 s and 4 s | The viewer gets every frame. |
| A drop of 8 s or 60 s | The viewer is live 0.3 to 1.2 s after the line is back. |
| All those, and a kill of one origin and of the sender | `export` has each of about 3,300 frames once. |

## The page that needs no install

`tools/pagebench -download MBPS` opens the page in a new headless Chromium behind a NAT, three hops down, with 80 ms between peers.
The page comes by https from a host 80 ms away that compresses nothing, with an empty cache. The stream is 2 Mbps at 640x360, with a keyframe each second and a clock in the picture.
77b7780a and 2801a211 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores. Each run had eight such benchmarks side by side.

| Download | Trials | Tap to moving picture: p50, best and worst | At 2801a211 | Target |
| --- | --- | --- | --- | --- |
| 0.7 Mbps | 6 | 11.1 s, 11.0 s, 11.3 s | 36 s, 24 s, none in 40 s | 12 s |
| 1.5 Mbps | 6 | 6.0 s, 5.9 s, 6.0 s | 11.4 s, 11.3 s, 14.6 s | |
| 4 Mbps | 18 | 3.5 s, 3.3 s, 3.7 s | 5.2 s, 5.0 s, 5.6 s | 4 s |
| 50 Mbps | 9 | 2.15 s, 2.01 s, 2.56 s | 2.10 s, 1.97 s, 2.68 s | 2.5 s at p50 |

762 kB of the site come before the picture. The two slower lines start with the small one, which stalled up to twice in a trial while the page tried the full one.
The parent has upload to spare. Below one with less than 2.5 times the stream, the picture takes about a second longer, **which misses the 4 s.**
At 1e19fe1, on 50 Mbps, Firefox took 2.32 s at p50, and the picture was 2.0 s from the camera in both browsers.
The journal gives [each step's limit](browser-join.md), and [what shrank the download](fast-start.md).

| Chromium, all its processes, without decoding (`-decode=false`) | Cores: p50, least and most | At 2801a211 | Target |
| --- | --- | --- | --- |
| A leaf | 0.12, 0.11, 0.12 | 0.11, 0.11, 0.12 | 0.15 |
| A relay with five children (`-children 5`), once they have joined | 0.49, 0.48, 0.54 | 0.44, 0.44, 0.53 | 0.55 |
| The same, in the half minute in which they join | 0.53, 0.52, **0.58** | 0.50, 0.48, 0.56 | |

[Most of a relay's cost](browser-cost.md) is the browser's own, for each packet.

**Memory** is flat. A relay with five children, of which one was replaced each minute, played for an hour (`-hold 1h`) on the busy machine, with the node of 9e74aa7. It had no gap and four stalls,
and took 0.9 to 1.4 cores with decoding and drawing in software. Each cell is the least and the most of a reading every 4.7 s, in MB. Other browsers cannot change these.

| Minutes | Go heap | WebAssembly | Page's heap | Worker's heap | Private, in renderers | In other processes |
| --- | --- | --- | --- | --- | --- | --- |
| 5 to 10 | 3.2 to 4.9 | 14.7 | 3.3 to 17.3 | 3.0 to 22.2 | 322 to 334 | 150 |
| 30 to 35 | 2.6 to 4.8 | 14.7 | 3.5 to 21.2 | 2.1 to 22.2 | 331 to 351 | 150 |
| 55 to 60 | 3.2 to 4.9 | 14.7 | 3.7 to 18.7 | 2.4 to 22.4 | 328 to 343 | 150 |

**A hundred real browsers.** `umbra-lab run scenarios/browsers.toml` ran at 1e19fe1 on eight virtual machines with 8 cores each, of which the viewers used 25. A join includes about 0.8 s for starting Chromium.
Every limit was met, with no violation. The lab called seeds 2 and 3 overloaded, because the network between the machines was up to 150 ms late in its worst second.

| Seed | Lost | Lag p99, s (limit 2.2) | Join p50, s | The slowest join, s (limit 5) |
| --- | --- | --- | --- | --- |
| 1 | 0 of 14,001 | 1.58 | 2.32 | 4.85 |
| 2 | 0 of 13,889 | 1.49 | 2.06 | 3.99 |
| 3 | 0 of 14,093 | 1.72 | 2.06 | 4.59 |

The margin for joining is thin: at 2af1e1f, two phones behind symmetric NATs took 5.6 and 7.0 s in seed 1.

The site is 1.49 MB compressed. With 1% loss, the replay (`-replay -loss 0.01`, at 2af1e1f) started in 3.1 to 3.8 s, and two of three trials stalled three times in 30 s.
Debian's WebKit 2.50 has no WebRTC, and the page says so. Safari and real phones have not been tried.

## Feeding browsers

`go run ./tools/relaybench -cores 5` compares the carriers at 2 Mbps, [as above](#one-relay-with-many-children). These are three runs of 6 s at 97b626cf, in which no child of umbra's lost a chunk.
The stand-ins usually take whole trains of datagrams, as a network card that cuts them up itself would. With `-sockets` the relay pays for that, and for waking each reader.

| Children, and their flags | How many | For each core | Memory for each |
| --- | --- | --- | --- |
| Programs: `-by udp` | 1,500 | 1,772 / 1,928 / 1,971 | 17 to 19 kB |
| Browsers: `-by rtp` | 2,000 | 1,185 / 1,502 / 1,374 | 22 to 24 kB |
| `-by rtp -sockets` | 1,000 | 867 / 950 / 962 | 26 to 30 kB |
| `-by channel` | 600 | 520 / 559 / 562 | 29 to 37 kB |
| Readers of MediaMTX 1.17.1 by WebRTC: `-mediamtx PROGRAM` | 100 | 142 / 152 / 176 | 590 to 630 kB |

On the same five cores, with one UDP port, MediaMTX sent at most 530 Mbps and used 2.1 cores. 250 readers got 1.7 to 1.9 Mbps each, and 1,000 got 0.5.

On a machine with twice as many busy threads as cores, a whole Chromium took 0.20 cores as a leaf and 0.73 to 0.80 with five children, without video.

## A change of picture

`UMBRA_LARGE_TESTS=1 go test ./e2e -v -run 'ChangePictureInEvery|ChangesOfPicture'` changes picture with "Save data", and gives the longest time between two frames on the screen.
The pages ran once each, with an encoded and a thinned small picture, at cba1bd6f. The other players ran three times, from just before that to 6a305dca. The machine had a load of 60 to 120.

| Player | Down | Up |
| --- | --- | --- |
| Both pages, in Chromium, Firefox and WebKitGTK | 0.06 to 0.23 s | 0.05 to 0.12 s |
| VLC, on both addresses, where 0.2 s is the least that can be measured | 0.20 to 0.32 s | 0.20 to 0.22 s |
| mpv on `/live.ts` | 0.08 to 0.38 s | 0.12 to 0.69 s |
| mpv on `/live.m3u8`. Down is 18 changes at ff256cb5. | 0.21 to 0.45 s | 0.10 to 0.52 s |

## The gateway

`UMBRA_LARGE_TESTS=1 go test ./e2e -v -run Nginx` runs 500 HLS clients and one ffmpeg for a minute at 2 Mbps, through one nginx process with [the recipe](../docs/relay.md#serve-hls-to-everyone-else) and two gateways.
The first gateway is killed after 20 s. All ran on loopback, on a busy 32-core machine. The clients fetch every segment and compare its hash, and only ffmpeg decodes.

| Segment requests | From the cache | Failed or skipped | Longest wait for a new segment |
| --- | --- | --- | --- |
| 30,500 | 99.80% | 0 | 3.0 s |

## The archive

`tools/archivebench -mb 2000 -files 0` timed two commits and rsync in turn, three times each, on an idle machine with 8 cores. Processor time is that of all processes, in seconds.

| 2 GB on loopback | 1e59028, all by QUIC | 24f7f58 | rsync |
| --- | --- | --- | --- |
| Add three synced copies: wall time | 12.9 / 14.1 / 13.9 | 8.2 / 10.1 / 7.8 | 4.3 / 5.4 / 5.1 |
| Its processor time | 87 / 99 / 95 | 52 / 64 / 49 | 10 / 8 / 11 |
| Get: wall time | 8.5 / 7.8 / 8.1 | 8.0 / 8.1 / 7.4 | 2.9 / 3.3 / 2.6 |
| Its processor time | 45 / 42 / 43 | 24 / 26 / 23 | 6 / 6 / 5 |

umbra still takes 4 to 8 times rsync's processor time. [The journal](archive-tcp.md#the-limit) says where that goes.
In one run at 24f7f58, 20,000 small files were added in 2.6 s and fetched in 1.6 s, where rsync took 23.8 s for three synced copies and 2.0 s to fetch.

### 141 GB on separate machines

One run had 56 virtual machines of one core each: two origins, ten stations, and 44 with two keepers each. The keepers and stations were at 925f962 for all but the first 7 minutes, and the origins at 8c94683.
The aim of 300 GB was not reached. [The journal](archive-tcp.md#what-the-run-on-56-machines-showed) says why.

| Step | Result |
| --- | --- |
| Ten stations add 1,551 files of random bytes, of 0.5 MB to 2 GB | All 141 GB were archived within 36 minutes. |
| Meanwhile, three keepers retire and three shrink. Three machines lose power, and one of them stays off. Two are destroyed. Every keeper restarts three times, and every station is interrupted. | Each `add` succeeded, or did when it was run again after being interrupted. |
| Both origins are destroyed, and two of the three first holders of a shelf | |
| Ten clients fetch everything, and compare each byte with the original | All 1,551 files were the same, after 6 minutes 38 s. |
| Peak memory of a keeper, while adding | 29 to 101 MB |

### As many shelves as 3 TB have

One run of `tools/archivebench -keepers 100 -files 47000`, near 3c096376, had real programs on loopback. Each had one thread and its folder in memory, on a machine that was busy with other work.
Each file had 1 to 8 kB and a shelf of its own. [The journal](archive-at-full-count.md#what-small-shelves-leave-untested) says what that leaves untested.

| Step | Time | Most memory in one program |
| --- | --- | --- |
| Ten stations add the files, and each gets five copies | 39 minutes | 112 MB |
| Ten keepers are destroyed, and their 24,623 copies are made again | 13 minutes, of which 9 are the wait for their return | 112 MB |
| With the origin off, `ls` lists everything | 10 s | 60 MB |
| With the origin off, `get` fetches every file, and each is the same bit for bit | 43 s | 165 MB |

### Other figures

These were timed on real processes on loopback, on a busy 32-core machine:

| Event | Runs | Time |
| --- | --- | --- |
| `add` of 60 MB, to six keepers of 200 MB that hold five copies of 180 MB | 3 | 1.0 to 1.7 s |
| The console's warning, after three keepers refuse a file | 3 | 0.7 to 1.4 s |
| The same, after all three are killed | 3 | 3.9 to 4.0 s |

Of 30 keepers with no viewers, 14 to 16 were still on a 2 Mbps stream after two minutes. One limited to 100 kbps stayed off it, and used 58 MB an hour.

The model of 90 days in `internal/archive/placement` lost no file in eight runs with 5,000 files, and keepers in nearby time zones. After day 3, 99.84% to 100% could be fetched
in the worst hour, and seven runs stayed over 99.9%. On the first night it was 97.8% to 98.6% if no keeper knew that it stays on, and otherwise 99.64% or more.

At 6ee7f32, five seeds of `keepers-leave` on real processes each archived all 898 items and ended with at least five copies of each.
In one, a viewer lost one chunk of the live stream. In five simulated seeds of `hot-file`, all 1,000 fetches succeeded, with a p99 of 45 to 48 s.

## Adding beside a live feed

A real `add` and a real SRT feed of 0.9 Mbps shared a tail-drop line between two network namespaces for 40 s, near 11eb2122. The machine was busy with other work.

| Line, queue and round trip | Runs | Frames lost or spoilt, of 1,200 in each |
| --- | --- | --- |
| 2 Mbps, 55 ms, 150 ms | 5 | 0 |
| 2 Mbps, 55 ms, 600 ms | 5 | 0 |
| 10 Mbps, 20 ms, 40 ms, where `add` got 5.2 and 5.7 Mbps | 2 | 0 |

[The journal](station-yield.md) says what yielding costs an upload that has the line to itself.

## Queries

`tools/archivebench -entries 1000000` runs three keepers and viewers on loopback, with the origin off. Their catalogue is generated, with one entry for each file.
These are at 24f7f58, on an idle machine with 8 cores. A page is 50 files and their count. Each cell is the worst of three tries, in seconds.

| | 100,000 files | 1,000,000 files |
| --- | --- | --- |
| A page from a keeper: the first, the last, one telescope in 20 s | 0.01, 0.01, 0.00 | 0.05, 0.04, 0.01 |
| The same from a viewer | 0.01, 0.01, 0.01 | 0.04, 0.04, 0.01 |
| A page by a pattern such as `corona_*9?.f*`: keeper, viewer | 0.02, 0.02 | 0.10, 0.11 |
| A viewer's very first page, which waits 0.3 s for the origin | 0.34 | 0.37 |
| `ls` of one telescope in 20 s, of a part of a name, and of one name | 0.35, 0.33, 0.33 | 0.39, 0.33, 0.32 |
| `ls` of everything (one run) | 2.6, in 41 MB | 20, in 41 MB |
| Peak memory of a keeper | 70 MB | 287 MB |

On the 32-core machine, busy with other work, a million files at 1b1072e gave at most 0.11 s for a page, 0.47 s for a very first one and 0.41 s for `ls`.
For 45 s after the origin stops or the keepers start, they cannot be sure that no news is on its way. A first query then waits longer for the origin, and takes 1.2 to 1.4 s.
A keeper's memory grows with the catalogue, of which the index of names is 27 bytes a file.
`go test ./internal/archive/catalogue -bench Page -cpu 1` times the index alone: on one core, a million files take 0.16 s, and a pattern up to 1.1 s.

## Not measured again

These were measured only up to the first release, and the code has changed since. [The journal](first-release-figures.md) has their figures and methods.

- A million simulated viewers who all run the program.
- Memory over an hour, and a relay's effect on its household's line.
- The delay from the camera to the screen, in a program's page and in other players.
- The archive's catalogue at 3 TB.
- The model of the archive over 90 days, in which 3 TB fill 83% of the keepers' 20 TB, or about 16.5 TB.
