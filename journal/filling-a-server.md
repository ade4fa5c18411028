# Filling 10 Gbps from one process

## The problem

A relay sealed and sent under one lock, so it stopped at about 1,000 browsers, on a server whose line carries over 4,000. Offered 4,000 on five cores, the
release 2801a211 took 1,034 to 1,290, used 1.4 cores, and lost 19 to 69% of their chunks. It also made only 210 handshakes a second.

All figures here are from `tools/relaybench` on a virtual machine with 32 AMD EPYC cores at 2.6 GHz, three runs each, unless they say "busy machine".
That one had a load of 80 to 300, so its figures only show proportions. [The figures](../docs/figures.md#one-relay-with-many-children) have the result.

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

## What is left

- A rush is admitted more slowly than it can connect. 2,800 small children that came within two seconds took 10.3 to 11.3 s until the last played, and lost nothing. The cause was not traced.
- Data channels have become a third dearer. 500 of them took 0.88 / 0.88 / 0.87 cores at 74a5f37b, and 0.68 / 0.65 / 0.65 at 2801a211. The stand-ins' own cost rose as much.
  Since ace91c6b, a full datagram on a data channel goes as two packets on IPv4 too, so that it fits a line with an MTU of 1,280. With ten children, and so no workers,
  23,803 packets arrived in 4 s, against 13,359 at 2801a211. That is the likely cause, but it was not timed by itself. A lane that has carried larger packets would not need the split.
- Once, on the busy machine, a relay with 1,400 small children, 100 callers a second and a pause of 2 s ended with 3 Mbps of its declared 10 Gbps, and its children had stopped playing.
  Only cuts for congestion go so low, so it may have taken a lack of processor for a full line. Four more runs, three of them at a lowered priority, did not repeat that.
- A browser that gets RTP and answers on a data channel was not measured.
- Everything was measured on loopback. No real network card has been tried.
- In a run before 9f253c64, on a host that withheld 76 core-seconds in 41 s, 7,323 small children lost 11% of their chunks. The stand-ins were short of processor too, so the relay's part in that is not known.
- A node with over 1,024 children looks at no more than two million of them a second for requests that could displace one, and refuses such requests beyond that.
- A browser's datagram is sealed twice, by the lane and by SRTP. Go's AES-GCM does not use this processor's wide instructions, and takes a quarter of the time.
