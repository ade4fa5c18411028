# What a browser costs

## The problem

A leaf should take at most 0.15 of a core beside decoding, and a relay with five children 0.5. `tools/pagebench` had given 0.15 and 0.29, but its stream was not what it claimed.
The encoder reached 2 Mbps with filler, which the origin removes, so a chunk had 26 kB. It showed when a first chunk arrived 40 ms after the parent's answer, which no line in the test could do.
With noise in the picture a chunk has 240 kB, and the figures were 0.235 and 0.76.

## Where it goes

Thousandths of a core, by Chromium's threads, on a virtual machine with 4 AMD EPYC cores and no other work, at 453caad. Each is one reading of 15 s.

| Threads | A leaf | Five children |
| --- | --- | --- |
| The Worker: Go, and the carrier's scripts | 94 | 329 |
| WebRTC, the network process, and the messages between them | 60 | 280 |
| The audio encoder, which makes the frames that datagrams ride in | 0 | 30 |
| The page, and collecting garbage | 25 | 36 |

In a leaf's Worker, about half is cryptography: a signature for each slice, SHA-256 twice, and AES-GCM, all without the processor's instructions. In a relay's, AES-GCM is 57 and
handing frames to the browser about 100. So a relay would take about 0.45 even if its Go cost nothing. That part is the browser's price for 1,100 packets a second.

## Options

| Change | A leaf | Five children | Taken |
| --- | --- | --- | --- |
| Before | 0.235 | 0.76 | |
| Enter Go once for all the datagrams that are queued, and leave unchanged attributes alone (453caad) | 0.18 | 0.66 | Yes. The second part removed the compositor's 21 and about 7 of the page's; the rest is the first. |
| Also wait 10 ms for more datagrams | 0.17 | 0.58 | No. It blurs the delays and the bursts that the lane times, and meets neither target. It was a change of one line, and is not committed. |
| More inlining, or no bounds checks, in the cryptography | | | No. A signature took 340 to 470 µs in Node.js with every setting, which was within the noise. |
| Datagrams of 1,432 bytes over RTP | | | Not built. It would save a sixth of the packets, but a browser lets IP cut them, so the test of the path's size would always pass. |
| WebCrypto | | | Not built. It answers later, where the tree expects an answer at once, and a page on plain http lacks it. |

Later runs of the same code gave as little as 0.16 and 0.57, so the gain from waiting may be noise. Both targets are missed.

## A second look

On a quiet machine with 32 cores, a relay with five children takes 0.48 to 0.54 cores, where 2801a211 takes 0.44 to 0.53. So the later target of 0.55 is met there, but by the faster machine and by no change.
A profile of the Worker gave 251 thousandths of a core: 58 for handing frames to the browser, 33 for sealing, and 11 of the cryptography in two small packages that were not inlined.
Those now are. That gain is within the noise, and was not measured by itself. Why the cost has risen by about a tenth is not known.

## Memory

The first measure was the proportional share of resident pages, which rose and fell with every other Chromium on the machine. The node now reports its Go heap and its WebAssembly memory, DevTools gives
the JavaScript heaps, and `/proc` the pages that no file backs. No collection is forced, so a leak shows as a rise of the least reading. [Figures](earlier-figures.md#the-page-that-needs-no-install) has the hour.
