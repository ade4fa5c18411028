# Sharing a line with other traffic

## The problem

The lane knew one kind of line: a deep queue that only umbra fills. On three others it failed.

- **A policer** has no queue. The pacer sent 10 ms at once, 75 kB at 60 Mbps, into a bucket of 15 kB.
- **A download in the viewer's home** made a queue of a second. The parent slowed the stream to drain it, down to a quarter of its rate.
- **A short queue,** such as CoDel's, never reaches the 60 ms or the 20% of loss that meant congestion. The household's upload got what was left.

The link model gained all three (d9ef139). Figures are simulated, on seeds 1 to 6 of `household.toml` with the line changed, unless a row says otherwise.

| World | Before | After (6bd03ea) |
| --- | --- | --- |
| Origin of 60 Mbps, bucket of 15 kB: chunks lost | 297 to 653 | 0 |
| Relays with buckets of 4 kB: chunks lost | 2,065 to 2,104 | 0 |
| Six phones download: chunks lost, in all six runs | 5 | 0 |
| The three largest relays download: the same | 1,960 | 4 |
| Half of all viewers start downloads in the same instant: the same | 818 | 543 |
| An upload's share behind 40 ms | 20 to 84% | 99 to 100% |
| Behind 100 ms | 69 to 90% | 92 to 100% |
| Behind 1 s | 91 to 95% | 95 to 97% |
| Behind CoDel, where it gets 85% alone | 13 to 73% | 70 to 84% |

## Pacing

The pacer now runs 0.25 ms ahead, which is one train at a time. A token bucket that small would lose throughput whenever a timer is late. So
time is made up only if data was waiting, and never saved while idle. A bucket that is smaller than a slice needs shorter trains,
which a child gets for a minute after heavy loss with no queue. Lateness is not made up for such a child: with it, a real bucket of 6 kB still cost 43 chunks, and without it none.

A bucket also passed for upload, by a fifth on a line of 5 Mbps. A round of probes is now timed from its first loss.

## Somebody else's download

Delay alone no longer slows a path below the stream's rate. Applied to every path, that raised the overhead with lines slower than the
stream from 46 to 79%, so it holds only for a path that has carried the stream. A queue is evidence against the uplink only while it grows.

A viewer that joined beside a download never had such a path. The queue grew by 50 ms a second, which spreads out what is sent, so at most 1.99 of 2 Mbps arrived.
The parent cut for 9 s, down to a trickle, before it took the queue for somebody else's. On real programs beside Cubic, 4 of 16 such viewers fell over 4.5 s behind, and three lost chunks.
It had looked like a test that fails by chance. The parent now stops once it has given up as much as the path lacked, and the queue has not fallen. A line under 1.45 Mbps is treated as before.
None of 48 viewers then lost a chunk, and the worst fell 3.7 s behind, beside four downloads. A queue that grows by over 250 ms a second still leads to the trickle, but gets there within 2.4 s of lag.

Most of the loss below downloading relays had another cause. An origin whose two children began downloads together took that for a
fault of its own line, and cut itself below one stream. A declared upload now always feeds one child.

Subtracting a parent's own downlink queue from the delay that it reports to its children gained nothing, and was left out.

## Somebody else's upload

TCP behind CoDel causes about 5 ms of delay and 0.3 to 1% of loss. Wi-Fi causes more of both, so neither can have a threshold. But
TCP's losses come when the queue is at its longest, and random ones at any time. So each child ranks the delay at each loss among its lane's delays.

| A loss counts if its delay is | Times that slow, lossy relays gave way to nobody | Share of an upload that was there first |
| --- | --- | --- |
| Above the mean (a4d8d01) | 57 | 59 to 68% |
| In the top fifth, taking a train's first datagram (2182691) | 0 | 37 to 57% |
| **In the top fifth for +2, the top half for +1, and otherwise −4** (169d34d) | 0 | 61 to 71% |

Four seeds each. The shares include the time until the relay notices. The first design passed every simulated test, and failed on real
processes: the simulator delivers a train at once, and a real line delivers its datagrams one by one, so half of them are above the mean.

For random loss, the sum of one path reaches a value n with odds of about 1.5 to the power of −n at worst. A verdict needs 18, from at least two paths.

Cutting a little first, and giving way only if the losses go on, was meant to spare a line that has merely sagged. Such lines gave way
23 times instead of 29, and with the lower pace the signal of a real upload faded: its share fell by up to a third of the line. So the relay gives way at once, to a twentieth, for a minute.

Ignoring a lane for 45 s after a stall hid one upload in ten, because an upload's first spike looks like one. Three seconds are enough.

## One child, and children that cannot tell

One path cannot show whether the queue is in the relay's home or the child's. Traces of `short-queues` showed two more relays that never gave way.
One had a child beside a download, whose path gathers no evidence. The other had children that had once found their downlinks full. Both counted as votes against.

Such paths now abstain. If the evidence is too little to be sure, the relay takes no new child, and asks its children to move only to free places.
It goes on feeding them at full pace meanwhile, and takes children again as soon as the broadcast has no room. So a mistake costs no chunk.

| Design | Runs of `short-queues` in which both uploads got 70% | Times that slow, lossy relays gave way to nobody, in 12 runs |
| --- | --- | --- |
| Only a sure verdict | 8 of 16 | |
| Unsure at a sum of 18, and not while any class is short of room | 18 of 24 | |
| **Unsure at 10** | 24 of 24 | 2 |
| At 8 | 23 of 24 | 9 |
| At 6 | 23 of 24 | 14 |

On seeds 1 to 64 the chosen design reached 70% in 61 runs, where the first did in 34. The worst share rose from 26 to 65%.

With one child, a loss comes every second or two and half of them are random, so the sum drifts up only slowly. Weighing the random ones at −2 or −3 gained nothing.
In the slow runs, the upload's start had cut the relay's figure and left it one child. After a cut the trouble is known to be in the uplink, so a sum of 4 is then enough.
Two paths reach 10 by chance more often than one does, so each further path adds 2. Needless yields by slow, lossy relays fell from 5 to 2 in 64 runs, and runs of
`short-queues` that miss a limit went from 12 to 14 in 96. Adding 4 gave none in 64, but doubled those misses on the 48 seeds that it was tried on.
A moment without room now only suspends giving way. Giving way at the cut itself did no better, and was left out.

## What is not solved

- A relay with one child goes on feeding it if there is no other place. On 10 Mbps with CoDel the upload then gets about 63%.
- A lone child that is beside a download in its own home shows nothing of the relay's uplink.
- An upload that is there before the children come takes longer to notice. Over the first minute it got 53 to 74%.
- A line with a queue under 60 ms that sags by a quarter looks like an upload. The relay then sheds all its children and not just one.
- The children of a relay that gives way lose the stream if there is no other place for them.
- TCP behind a policer causes no delay at all, so only loss above 20% is noticed there.
