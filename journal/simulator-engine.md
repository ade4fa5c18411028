# A simulator with no common queue of events

The problem: `eclipse` is 200,000 viewers for 450 s, which is about 2.3 billion packets even when the
six datagrams of a slice travel as one train. The result must not depend on the number of cores, and
every decision must be the product's own.

## Options

| Option | Verdict |
| --- | --- |
| A fluid model of the slices, with only control messages simulated | Not built. Pacing, repair, silence and upload measurement all act on single datagrams, so the code that decides the lag would not have run |
| A heap of events for each shard, in windows of the least delay | Not built. Events in time order jump from host to host, and each touches a node that has left every cache |
| **Each host plays its own events in one go** | Built |

A pair's delay is a quarter of each host's round trip, added up. So the network is a star, and time
can be kept at the hub. A host whose leg is L knows all that will reach it up to L past the hub's time,
and what it sends cannot matter until L later. It may run 2L at once: 45 ms on average, where a common
window would be 10 ms. Each host sorts its own mail by time, sender and the sender's count, so
shards and cores cannot change a result. The director runs 50 ms ahead and posts its acts as mail, at
their exact times.

## Making it fast

The first version (commit 41dad84) cost 5.6 µs of processor for a packet on `eclipse --scale 0.1`.
The guess had been about 1 µs. The profile had no hot function: the time was on the first load of each
host, event, lane and store. The run was waiting for memory.

The runs below are 20,000 viewers for 70 s (33,244,017 packets, the same in every version), once each,
on 32 cores that other work was loading to between 13 and 16.

| Step | Wall | Processor |
| --- | --- | --- |
| First version | 13.6 s | 146 s |
| Prefetching three hosts ahead; pools and outboxes for each worker; workers that keep their shards and spin for 100 µs before they sleep | 10.4 s | 124 s |
| The heap on huge pages (commit 493d85a has both steps) | 8.5 s | 117 s |

`totality`, whose 1,000 nodes fit the cores' own caches once shards stay put, went from 11.3 s to 4.0 s.
One worker took 24 s.

The first version pooled spare events by shard. Shards with many relays kept allocating and shards with
many leaves kept hoarding: 1.2 GB of a 1.8 GB heap at 20,000 viewers. Workers trade shards, so their
pools even out.

What is left is mostly the protocol's own first touches: a lane, its child, the store. A driver cannot
prefetch those without knowing a node's insides.

## A second pass, by kind of run

Three kinds of run were profiled, and each had its own bottleneck. Every change left each report the same, to the packet.
Times are processor seconds on virtual machines of 8 cores, where the same program varied by up to a quarter between runs.

| Run | Bottleneck | Change (ef8c0f0) | Before | After |
| --- | --- | --- | --- | --- |
| 16 `--lines` schedules | Ed25519 was 55% | The origin signs with a keyed hash, unless keepers check its chunks | 15.9 | 6.1 |
| 16,000 viewers with jitter and NAT, for 36 s | Each slice was copied together from single datagrams, compared, and collected | A run remembers the slice that it was cut from | 486 | 219 |
| The same | An event for each datagram, and three map look-ups in each NAT | One event for a train, and a list in the NAT | 219 | 190 |
| 40,000 viewers without either, for 56 s | None: no function had over 6% | All of the above | 273 to 339 | 289 |

The second run's memory fell from 2.1 GB to 1.2 GB. A host also kept its last process after that had left, which in `eclipse` is a third of all nodes.

The last row did not move, so a prefetcher was built that finds a node's connections and children by reflection (in ef8c0f0).
It halved the stalls at their first touch, and spent the gain on fetching. It took 8% and 10% off the last row, and added 3% and 6% to the second. It was removed.

In that run two thirds of the time is in the tree's own code, spread thinly. A viewer handles 49 packets a second, at 4 to 5 µs each,
and only two at each turn before the others push it out of the cache. `million` has about 8 billion packets. In ten minutes of 32 cores each would have to take 2.4 µs,
which is less than they take in a crowd of 1,000.

So the large runs gained little. `eclipse` had taken 35 minutes and 14 GB on 8 cores. With these changes, and with permits, it took 31 minutes and 17 GB,
of which 7.3 GB were live. A sixth of that is the simulator's own events and mailboxes, and most of the rest is the nodes' state.

## What it is not

Trains arrive whole, timers are exact and computing takes no time. So the simulator cannot show false
alarms that come from a stalled process, or an upload misjudged because of one. Those need the lab.
