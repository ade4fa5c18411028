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
