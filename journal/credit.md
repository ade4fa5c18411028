# Credit: leaves lend their time

**Problem.** When uploads failed in a full tree, a few viewers lost everything while all the others had five seconds to spare.
In `sagging-relays` each sag takes about 120 slots, and the reserve was 35. A reserve that covered it would have left an eighth of the room empty.

**How we knew.** A count of viewers by lateness, once a second, showed about 70 at the end of their 8 s and 630 under 1 s late, throughout each sag.
The 210 relays also had upload that no whole slot could use: half a slot each, and the margin for catching up. That is about 145 slots, which is more than a sag takes.

**Design.** A late leaf delays nobody else. So a relay serves its relaying children first, and its leaves take turns at the rest. Its *credit* is the
sum of how much later those leaves may get, divided by its shortfall. It keeps extra children while that lasts, and while the tree is full it takes a viewer in need on it.
An earlier attempt (a81175a) had spread a shortfall over all of one relay's children. That made whole branches late, and only the relay that sagged took part.

All figures are simulated. *Breaches* are schedules of `random --lines` with `lost-to-joiner`, and a difference of under 8 in 1,000 is chance.

## What each change gained

Each row adds to the one above.

| Change | `sagging-relays`, chunks lost after admission | `--lines`, 1,000 seeds: breaches, and lost after admission | Elsewhere |
| --- | --- | --- | --- |
| Before (0989444) | 1,320 and 2,384 on seeds 1 and 2, and 1,731 on seed 7 | 21, 11,060 | |
| Credit, with leaves last only on an overbooked relay | 219 on seed 7 | 14, 11,355 | `relays-restart` lost 37 to 56%, where it had lost 4 to 6% |
| Skip chunks from 5.5 s behind, not from 3 s | 67 on seed 2 | | |
| A joiner that brings room can take a leaf's place on a relay in debt | | 15, 8,390 | `relays-restart` lost 4% |
| Leaves always go last | 0 and 7 | 13, 8,473 | Lag p99 in `weak-first` fell from 1.77 to 1.72 s. `totality` was unchanged. |
| A slowed path's rate stays near what it has carried | | 9, 9,052 | `narrow-relays` lost 19 chunks a run after admission, where it had lost 56 |

The last row mended a separate fault. A limit that the stream never used had grown back to six times the stream's rate.
The next backlog then filled a downlink's queue of 1.5 s before any feedback came, and each repair waited behind that queue.

## Filling the tree

Credit made smaller margins safe. The crowd is `just-enough` with a fifth fewer relays, on seeds 1 and 2.

| Slot size, and reserve | Room used | Lag p99 | `--lines`: breaches, and thousands of chunks played |
| --- | --- | --- | --- |
| 1.13, and 0.8 √n | 0.89 to 0.90 | 1.45 s | 18, 1,586 |
| 1.13, and 0.3 √n | 0.91 | 1.6 s | 21, 1,592 |
| 1.09, and 0.8 √n | 0.93 | 1.7 to 1.9 s | 22, 1,628 |
| 1.09, and 0.3 √n | 0.94 to 0.95 | 1.9 s | 19, 1,634 |
| **The same, but 1.09 only for a steady relay with three leaves** | 0.94 | 1.7 to 1.8 s | 17, 1,638 |

Without that last condition a rush would land on relays that had no margin. Of the room that is left, about 2% is the reserve, 1% is uploads measured low, and the rest is relays that are new or have few leaves.

On Wi-Fi a tenth of the relays had been measured at under three quarters of their upload, some at a seventh, because a stall had spoilt their one measurement.
Testing those again, and taking small gains, raised the room used from 0.78 to 0.82 at half size. With the smaller margins it is 0.85.
Testing on every line raised the lag in `weak-first` from 1.70 to 1.92 s, so only uneven lines are tested, and only once the tree is full.

## What went wrong on the way

| Seen | Cause | Change |
| --- | --- | --- |
| `long-stalls` lost 46 chunks a run beside 350 free slots. | Relays lent time that their leaves then needed for stalls of their own. | Lending waits until the bulletin says that the tree is full. Otherwise a late leaf is served like any child. About 10 are lost. |
| After a collapse, the origin sent away each strong joiner 0.2 s after taking it. | It counted the joiner and the leaf that was to move below it as two, and a child on trial goes first. | The two count as one. |
| The last joiner waited beside 40 free slots. | The whole tree was 3.2 s late, and late relays issued no permits. | They keep only two slots back. |
| A leaf waited seconds behind a joiner's backlog, though its slot had been promised to its successor. | Nothing bounded the wait, and the leaf was told to move only when its successor was ready. | The wait is short, and the leaf moves sooner. Lag p99 in `weak-first` fell from 1.76 to 1.73 s. |
| About 2 plain schedules in 1,000 recovered late. | A path that had been slowed long ago counted as limited for ever, so its backlog was not blamed on the relay. | A limit counts only while it is recent. |
| A child that asked for more than its share cost every leaf chunks. Three more faults hid a child from the credit, or searched all siblings for each heartbeat. | A second reader found them, in cases that no scenario has. | Each is mended, and the first three have transcripts. |

## What lost

| Idea | Result |
| --- | --- |
| Lend also to a viewer that is still being fed slowly | No fewer chunks lost, and 18 breaches against 14 |
| Let leaves fall 5.5 s behind | 239 and 352 chunks lost in `sagging-relays`, against about 175 and 260. They had no time left to move. |
| A relay that joins while others are in need starts one or two chunks back, to have what they lack | `relays-restart` lost the same with one, and 7 to 10% with two. The backlog slowed the tree's growth. |
| A joiner that has not played gives up its slot when the bulletin says that viewers are starving | 31 breaches in 2,000 against 34 |
| Do not move a child that is late because of its own line | 33 against 34 |
| Drain an uplink's queue once before cutting its figure (f616566) | 9 breaches against 9, and the same room used on Wi-Fi |
| Serve the lighter of two relaying children last, or spare a tall subtree when children must go | Recovery was slower with the first, and the second changed nothing. |
| Shorten the first round of repairs on a path with much jitter | No change |
| Report the counts that went to a failed parent as unsure, so that the console does not dip (not committed) | The console then showed too many viewers after a mass failure. Passing late counts on at once mended the dip that had been seen. |

## After a rise of the rate

Seven viewers that could each feed one at 1 Mbps can feed none at 2, and the origin can feed two. In 1 of 11 runs on real processes, one of those two lost a second.
The first guess was that credit should end as soon as a child within the budget lags. But lending took those children only to 5 s behind, which loses nothing.
The loss came afterwards, when a late orphan took the place of one of them for three seconds.

| Change | Simulated runs in which one of the two was harmed | Real runs that failed |
| --- | --- | --- |
| None | 6 of 60 | 1 of 11 |
| A relay's rank leaves out the children that it cannot feed | 9 of 60 | |
| A viewer that was told to go does not report its parent as failed | 9 of 60 | |
| Both | 0 of 60 | 5 of 33 |
| **Both, a relay that can feed nobody ranks as a leaf, and an origin with a small picture lends only 2.5 s** | | 0 of 42 |

The simulator cannot change the rate, so its runs halved every upload instead. That evicts children at once, where a rise of the rate only presses them, and the real runs' ranks at first left out only evicted children.
The last row's two further changes were not tried apart.

## What is left

- `relays-restart` loses about 4%, where the limit is 2.5%. The tree is whole again 3 to 4 s after the relays return, but they have no older slices, so each phone loses four or five chunks.
- The breaches that remain mostly involve round trips of over 500 ms, narrow downlinks on Wi-Fi, or a fault that takes away half of a small tree.
  Most chunks lost after admission follow a fault that leaves too little upload for anyone to prevent it, such as a throttled origin.
- With the NATs of `hard-nat`, relays behind a symmetric NAT can feed only open viewers, and some open slots are held by viewers that could be elsewhere.
