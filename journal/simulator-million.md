# Fitting a million viewers into one machine

The problem: `crowd --scale 5` should take under an hour and 90 GB on 32 cores, and no saving may change a result.
At e31b68fb, `crowd --scale 0.1` took 2,195 processor seconds and ended with a live heap of 1.69 GB. Fifty times that is 30 core-hours,
and 85 GB before any room for garbage. Some of the work also grew faster than the crowd.

## The floor

`crowd --scale 0.1` has 117 million packets, 406 million datagrams and 59 million timers. So a million viewers send about 5.9 billion packets,
and an hour of 32 cores allows 20 µs for each. A crowd of 100, which fits the cache, takes 4.7 µs a packet on this machine when all its threads are busy.
At that rate the run would take 14 minutes. The rest is mostly waiting for memory, and collecting garbage.
A viewer's two nodes take 14 kB before they have any connection. With connections, offers and packets in flight, a viewer takes 46 kB.

## What each change gains

The test run is `crowd --scale 0.02` pressed into 45 s. The builds ran side by side on one core each, three times, on a busy machine.
Each row adds its change to those above it.

| Change | Processor seconds | Gain by itself |
| --- | --- | --- |
| None (e31b68fb) | 80.1, 81.9, 82.1 | |
| Timers reuse events, played letters are cleared, and a long mailbox spills onto a heap | 78.4, 81.0, 81.5 | 1%, and 5% of the live heap. Before it, sorting mail was 6% of a run with 100 servers. |
| Expired links and NAT flows are freed, and busy links move to the front | 78.0, 79.9, 80.5 | 1% |
| Garbage may reach three times a small heap | 75.5, 77.1, 77.6 | 4%. A million gets only 35%, to save memory. |
| An address's scope is told by its first byte | 70.0, 70.6, 71.6 | 8% |
| A relay stops at the first child whose count is missing | 68.1, 69.1, 69.8 | 2%. Work on real servers replaced that loop meanwhile, so only its smaller lists of tallies were kept. |
| Contacts are kept by hash, finished searches free their queue, and lists are allocated once | 65.9, 67.4, 67.4 | 3%, and 5% of the live heap |
| Each worker starts on a different server, the slot checker reuses its table, and a child's status is 56 bytes | 65.8, 65.8, 68.0 | Within the noise on one core. Lists of children had been over half of all garbage in the whole scenario. |

The last change matters where memory is short, so it was timed with room for 35% of garbage, on four cores.
Go marks the heap on a quarter of the cores while the program runs. Write barriers were then on for a third of the time, and cost about as much as the marking.
The run now stops between two windows, and lets all cores mark. That took 83.2 and 82.7 s down to 77.9 and 78.5 s, in the same memory.

The checker also counted the whole crowd for each eviction. That was only 0.04 s at 20,000 viewers, but grew with the square.

All the changes together were timed on a quiet machine with 32 cores, alternately, with room for 35% of garbage in both.
The run is the first 34 s of `crowd --scale 5`: 100 servers, 130,000 viewers and 74 million packets.

| | Wall, s | Processor, s | Peak memory, GB |
| --- | --- | --- | --- |
| e31b68fb | 82, 90, 96 | 1,834, 1,952, 2,062 | 9.6 to 9.8 |
| With the changes | 41, 44, 46 | 1,086, 1,144, 1,190 | 8.4 |

That is 15.4 µs a packet, with 26 cores busy. By packets, a million would take 25 core-hours, and by seconds watched 31.

At 5f5bf9e8, the whole of `crowd --scale 0.1` took 1,568 processor seconds with that little room for garbage, and ended with a live heap of 1.1 GB. Fifty times that is 22 core-hours and 55 GB.
Part of that gain is the protocol's, which by then sent a quarter fewer packets. So the estimate for a million is 45 to 70 minutes and 70 to 85 GB.

## The results are the same

The changes were made on e31b68fb, apart from all other work. After each one, twelve JSON reports were the same to the byte as before, with up to 1, 3, 5 or 7 workers (a run uses about one for each 100 viewers at most):
`schools`, `chaos` and `homes` at smaller scales, and three seeds each of `replay`, `replay --lines` and `replay --backup`. So were the reports of every timed run above,
which are the only check of the collection between windows. The change to evictions was checked only by the checker's tests.

## What failed

**Prefetching all of a viewer's state** (e71df4f7). The profile's top lines were all first touches of a connection, a link or the second node.
So each process's memory was found by following its pointers, and fetched before its turn. On three cores of a busy machine, a turn took 10% less.
On 32 cores and 80,000 viewers, the run took 1,314 to 1,373 processor seconds against 1,203 to 1,361 without it. The likely reason is that the cores share the way to memory,
and most of the lines fetched are not used. [An earlier attempt](simulator-engine.md) failed too. Judge any third one on all cores.

**A profile-guided build** saved 5% (62.6, 62.7 and 65.7 s). It adds minutes to each clean build, and its profile goes stale, so it is left to whoever plays a long run.

**More room for garbage in the tests** saved 9% of a sample of them, and doubled their memory. It was not kept. The other changes save that sample 4%.

**Skipping `Advance` when nothing is due** was not built, though `Advance` is over a third of the time. The count of people, among others, has no deadline and relies on being called after each packet.
Skipping a call would move its messages, and so change results.

**A wrong guess about memory.** Links, flows and held packets looked like leftovers of joining, worth 10 kB a viewer. Freeing the expired ones took little off the heap at the end of `crowd --scale 0.1`.
They were in use: after the loss of a server, orphans were dialling all the time.

## What limits the cores

A window ends when its slowest host does. The busiest server or the origin takes 0.8 to 1.4 s of one core for each simulated second, with 30,000 viewers as with 70,000.
So a flooded crowd of 80,000 kept only 16 of 32 cores busy. A million takes about 20 s for each simulated second on every core, and the busiest hosts go first, so there it should matter little.

## The first whole run

At 0b1b3777, `crowd --scale 5` played to its end, with a million viewers, of whom at most 321,035 had the full picture. 0.014% of the owed seconds were dark, and 0.147% in the worst 10 s. 64.0% were not at full quality. The first picture's p99 was 5.67 s, and the origin's control traffic peaked at 5.9 Mbps. It misses `lost_share <= 0.63`, and has 40 violations. It took 72 minutes beside other work, where the goal is 60, with 25 hours of processor time and 85 GB.

The share that is not at full quality grows with the crowd: it is 63.6% at 200,000. The cause was not traced. [Smaller runs](small-room.md) show where room lies idle.

A second run, at 63bc465b, got only 8 cores beside other work and was stopped after 93 of its 260 s. It had 451,000 viewers and no violation by then.

## A second pass, for `wifi-crowd`

That crowd has 80 packets and 40 timers for each second watched, against about 45 and 23 in `crowd`, and its origin is hidden.
The profiles are of aeea2c38: its first 50 s with 43,000 viewers, and shortened copies with 3,000 and 6,000. The machine was busy, so only their shares count.

| Change | What it had cost, by those profiles |
| --- | --- |
| The watch on a hidden origin's address visits only the fields that can hold an address, and copies none | 6.5 to 9% of the time, and two fifths of all garbage |
| A connection keeps only the tallies that are in use, and so does a relay | 768 bytes for each connection and each node, though most connections count nobody |
| A relay looks through its children's counts without allocating | A tenth of the remaining garbage |
| A mailbox gives back the room of a burst, and a bounded list never has room beyond its limit | Mailboxes were 5% of the live heap. What these two save was not measured apart. |
| The slot checker counts a relay's load in one pass | 1.5% for both passes |

The timed run is the first 34 s of `wifi-crowd --scale 1.5` without its faults, which 41,871 viewers try. It had room for 35% of garbage, as a million has, on 32 quiet cores. The builds took turns.

| | Wall, s | Processor, s | Live heap at the last collection, GB | Collections |
| --- | --- | --- | --- | --- |
| aeea2c38 | 34.2, 38.9, and over 120 (see below) | 679, 737 | 2.61, 2.64 | 74 |
| With these changes alone | 29.4, 30.4, 32.7 | 598, 612, 636 | 2.39, 2.44, 2.40 | 60 or 61 |

The five reports were the same to the byte. So were those of two random schedules with an archive. For the tallies and the look through the children, so were `schools`, a small `wifi-crowd` and six schedules of different families.
The first, fourth and fifth rows, without the other two, gave 389, 431 and 459 s against 456, 478 and 496 s on a shorter run.

**The aim was missed.** A second watched still takes over 1 ms in these runs, which are all joining. So a million should take about 50 core-hours, or two hours, with 60 to 70 GB live. That is an estimate.
The profile is as flat as before. Even with 460 viewers, its top lines are first touches of memory.

### A stall at the start

One timed run sat on one core for 120 s, and four of an earlier series spent 29 to 137 s in the kernel, where most take 4 to 10. We first blamed the machine.
`PrepareHeap` reserved the whole heap as one allocation. If that began on a page which had been used, Go wrote zeroes over all of it, which is 95 GB for a million.
TestPreparingTheHeapTakesOnlyAddressSpace shows that on the old code. The reservation is now made in pieces. The stalled runs themselves were not traced.

### What failed this time

These are processor seconds outside the kernel, for the first 30 s of the same run on 32 cores.

| Build | Three runs |
| --- | --- |
| Without either | 389, 431, 459 |
| Prefetching (3caff278) only the small objects that a turn touches: the carrier's link, the parent's connection and feed, the uplink | 402, 447, 470 |
| Those, and both nodes | 379, 442, 476 |
| Those, and the relays' parts, the screen and the past | 444, 448, 486 |
| A profile-guided build | 410, 415, 432 |

The guess was that the last prefetcher lost only because it fetched too much. No gain shows above the noise, so neither was kept.

A viewer that has left the small tree keeps its last node there, which is over 9 kB. Several parts of the full node point into it, and some still read it, so freeing it could change results. It was left.

## The million with phones on Wi-Fi was stopped after 42 s

`wifi-crowd --scale 5` was started at 32825817, with a profile-guided build. Its first 40 s took 3,870 core-seconds for 2.5 million seconds watched, and the cost of a further second did not fall as the crowd grew.
That is 1.5 ms each, and the whole run has 154 million. At that rate it needs about 65 core-hours. The whole run of 200,000 then took 8.5, or 1.0 ms for each second, which would make 42. The estimate above was 50. The heap had 63 kB for each viewer.
The machine was needed for the tests and the other scenarios, so the million was interrupted, and [the crowd of 200,000](full-size.md) was played to its end in its place.

By then 180,567 had tried to watch, at the million's rate of 5,400 a second, with its 100 servers and a hidden origin. There was no violation, and the origin's control traffic peaked at 3.6 Mbps.
That says nothing of the peak, the rush or the loss of the servers. **A million with phones that relay has not been played.**

A shorter run was weighed and not made. To reach a million for 12 core-hours, joiners must come at three times the rate that the servers are sized for, which would measure only their handshakes.
