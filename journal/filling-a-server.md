# Filling 10 Gbps from one process

## The problem

A relay sealed and sent under one lock, so it stopped at about 1,000 browsers, on a server whose line carries over 4,000. Offered 4,000 on five cores, the
release 2801a211 took 1,034 to 1,290, used 1.4 cores, and lost 19 to 69% of their chunks. It also made only 210 handshakes a second.

All figures here are from `tools/relaybench` on a virtual machine with 32 AMD EPYC cores at 2.6 GHz, three runs each, unless they say "busy machine".
That one had a load of 80 to 300, so its figures only show proportions. [The figures](earlier-figures.md#one-relay-with-many-children) have the result.

## The roofline

| | One browser, full picture | 4,000 of them | 15,000 on the small picture |
| --- | --- | --- | --- |
| Datagrams a second | 215, in about 23 trains | 860,000 | About 550,000 |
| Bits a second, with Ethernet's framing | 2.23 Mbps | 8.9 Gbps | About 5.5 Gbps |
| Cores for sealing twice and sending | 0.0004 | 1.5 | 1.0 |

The first two rows are arithmetic: 10 Gbps carries 4,490 full pictures with nothing to spare. The last is `relaybench -floor -by rtp`, which fed 2,269 to 3,156 children
for each core in six runs. That is 1.8 µs, or 4,700 cycles, for a datagram. It has no tree, no reports and one thread.

The relay takes 2.7 to 3.2 cores for the 4,000, which is about twice the floor, and the line is then nearly full. On the small picture it takes three times the floor,
because a small child sends as many reports as a full one.

## Two designs

Each had the same cores, was offered 4,000 browsers, and took as many as kept it busy for half of the time.

| Design | Children on five cores | For each core |
| --- | --- | --- |
| Five nodes in one process, each with a port (ad59ddfa) | 2,402 / 2,292 / 2,214 | 964 to 991 |
| One node, and workers that seal and send (45c4bb49) | 3,153 / 2,607 / 3,009 | 1,114 to 1,225 |

Offered 15,000 on the small picture, six nodes took 2,144 to 3,484 and lost nothing. One node took about 6,000 and lost chunks, for the reasons under "What failed".

Several nodes have no part that runs on one core alone, which is their merit. But each needs a port, a place in both trees and its own copy of the stream, and the origin
would have had to learn that they fail together. The trial had none of that, and did not gather its turns as the workers' node does. One node won on simplicity as much as on speed.
Its own core now limits the small picture, somewhat above 15,000 children.

## What each change gains

| Change | Gain |
| --- | --- |
| Workers (728d32c3) | Offered 4,000 on five cores, one thread took 709 and the workers 2,673. In two runs on a host that was short of cores, it was 433 and 407 against 1,413 and 2,512. |
| DTLS flights without pion's client (f703565f) | 1,500 handshakes a second took 2.62 / 2.67 / 2.32 further cores just before it, and 1.33 / 1.30 / 1.51 at 97b626cf |
| Lane keys are agreed on the workers (29b99734) | Four X25519 steps took 0.24 ms of the node's time for each dial on the busy machine, which is a third of it at 1,500 a second |
| Datagrams are opened and decoded on the reader (9f253c64) | That was 24% of the node's time on the busy machine |
| Questions get an eighth of each turn, and stale ones none (45c4bb49, 0a0e15fe) | Not timed by itself. Answers were 11% of an overloaded relay's time on the busy machine, all of it on the node's core. |
| No look at each child for a request (260508a6) | Not timed by itself. Finding a free seat had cost the square of the children. `server-lost` and `shortage`, scaled down, gave the same counters before and after. |

Four smaller changes were each taken out of 97b626cf by itself, with 2,000 browsers on the full picture and five cores:

| Variant | Cores used | Memory for each |
| --- | --- | --- |
| As built | 1.69 / 1.33 / 1.46 | 22 to 24 kB |
| The workers share one socket | 1.75 / 1.59 / 1.56 | 22 to 23 kB |
| pion's SRTP contexts | 1.69 / 1.63 / 1.41 | 25 to 28 kB |
| A turn every 0.25 ms, in place of 2 ms | 1.60 / 1.63 / 1.58 | 22 kB |
| No huge pages | 1.62 / 1.52 / 1.43 | 21 to 22 kB |

Their medians are 4 to 12% higher, but all lie within the first row's range, so none of these gains in time is proven. Only the 4 kB for each child is.
I had expected huge pages to gain far more. They and the SRTP were meant for 15,000 small children, where they have not been timed by themselves. If they gain nothing there, take them out.

## What failed, and wrong guesses

- **A queue of joiners starved the children.** With 9,000 waiting, the reader fell behind, the processor's budget fell, and 6,000 children lost up to 15%. Late children then asked for other places too.
  Questions now have an inbox and a fixed share of the time, and do not count as the children's cost.
- **A server that was short of processor for a moment took its downlink for narrow,** and sent all its small children away for good. A declared upload now rules that out.
- **Half of the time was too little to fill.** That rule left room for reports, which it did not count. A crowded peer now counts them, and every peer fills 65%.
- **I expected sealing and system calls to be all that mattered.** They are two thirds of the full picture's time. On the small picture they are a third, and most of the rest is waiting for memory.
- **The first stand-ins were the bottleneck,** at two cores for 1,000. They now share sockets and their checks of signatures, and run their node once for each train.
  Two measurements side by side still spoiled each other when the stand-ins ran out of cores.
- **Keeping a server's list of children for a second** saved copying megabytes, and blinded the simulator's checks of slots. It was taken out again, and the list's entries were made smaller.

## A starved relay took its own delay for a full line

Once, on the busy machine, a relay with 1,400 small children and a pause of 2 s ended with 3 Mbps of its declared 10 Gbps, and its children stopped playing. Four more runs did not repeat that.

Reading the code showed a way there. A datagram bore the time at which its turn began, however long it then waited for a worker or for the processor. The children and the parent
all saw a queue, which is just how a full uplink looks. Each cut may take three quarters, down to 1.27 times the stream's rate. TestOnlyDelayOnTheLineCutsTheUpload plays that
with one child and a simulated clock. It ended at 2.54 Mbps, which matches what was seen.

A datagram is now dated when it is sealed (faffde36). The test then keeps all 10 Gbps, and the same delay on the line still cuts. A parent that is slow to read also reports no queue to its children (61dd6fc5).
Forbidding cuts while the process is late was rejected on paper, because a computer that is always late would then never notice a full line.
A pause between sealing and sending still misdates one batch. No real relay has been starved since the change, and its cost of one reading of the clock for each train was not timed.

## The small picture's lag

The goal of 1.3 s is missed. The guess was that ffmpeg or the muxer holds the last slice for 0.6 s, but the benchmark runs neither. A small chunk exists only once the full one is whole,
at 1.0 s, and `slicer.Mirror` then signs it at 1.5 times its rate. A real origin's ffmpeg adds about 0.4 s more, as the simulator does.

These are seeds 1 to 3 of `crowd-small --scale 0.3` at 0b1b3777. The lag is that of every fifth small chunk at every viewer, from a line of logging that was added for the trial.

| `mirrorPace` | Lag p50, s | Lag p99, s | Dark seconds, of about 204,000 | Runs with `lost-to-joiner` |
| --- | --- | --- | --- | --- |
| **1.5** | 2.62 / 2.59 / 2.61 | 4.52 / 4.40 / 4.54 | 0 / 32 / 141 | 1 |
| 2.5 | 2.46 / 2.40 / 2.44 | 4.23 / 4.24 / 4.18 | 1 / 97 / 11 | 0 |
| 4 | 2.39 / 2.38 / 2.45 | 4.16 / 4.27 / 4.38 | 5 / 35 / 179 | 1 |

A pace of 2.5 gains about 0.2 s, and three seeds show no cost. It has not been through the fault schedules, so the pace is unchanged.
No pace meets the goal for 15,000 children, because a line of 10 Gbps needs 0.55 s for their 5.5 Gbit. The small picture would have to be encoded and signed while its second is still arriving.

## What is left

- A rush is admitted more slowly than it can connect. 2,800 small children that came within two seconds took 10.3 to 11.3 s until the last played, and lost nothing. The cause was not traced.
- Data channels have become a third dearer. 500 of them took 0.88 / 0.88 / 0.87 cores at 74a5f37b, and 0.68 / 0.65 / 0.65 at 2801a211. The stand-ins' own cost rose as much.
  Since ace91c6b, a full datagram on a data channel goes as two packets on IPv4 too, so that it fits a line with an MTU of 1,280. With ten children, and so no workers,
  23,803 packets arrived in 4 s, against 13,359 at 2801a211. That is the likely cause, but it was not timed by itself. A lane that has carried larger packets would not need the split.
  A trial sent an SCTP heartbeat of the whole size, and stopped splitting once that was answered. It worked with pion's SCTP, but was neither tried in a browser nor timed, so it is not in the product.
- A browser that gets RTP and answers on a data channel was not measured.
- Everything was measured on loopback. No real network card has been tried.
- In a run before 9f253c64, on a host that withheld 76 core-seconds in 41 s, 7,323 small children lost 11% of their chunks. The stand-ins were short of processor too, so the relay's part in that is not known.
- A node with over 1,024 children looks at no more than two million of them a second for requests that could displace one, and refuses such requests beyond that.
- A browser's datagram is sealed twice, by the lane and by SRTP. Go's AES-GCM does not use this processor's wide instructions, and takes a quarter of the time.
