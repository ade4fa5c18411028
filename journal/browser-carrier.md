# Between browsers: RTP, or several data channels

## The problem

A browser that relays must send each child 2.2 Mbps, over paths of up to 160 ms that lose up to 2%. A page cannot change the congestion control of a data channel,
which slows down at every loss, just as [QUIC did](transport.md). A program is not affected, because the sender sets the window.

## The options

A prototype sent 2.2 Mbps between two browsers, with no repairs. The cells give the Mbps that arrived, of which 2.15 is all at 2% loss, and the p99 delay in ms.
These are single runs. The prototype is not in this repository, and only the chosen design was built into the product.

| Carrier, in Chromium 156 | 40 ms, 2% | 80 ms, 0.5% | 80 ms, 2% | 160 ms, 2% |
| --- | --- | --- | --- | --- |
| One data channel | 1.52 (1,203) | 1.68 (1,648) | 0.84 (2,701) | 0.44 (6,905) |
| Data channels on 4 connections | 2.15 (31) | 2.19 (68) | 2.13 (96) | 1.76 (1,103) |
| Data channels on 8 connections | | | 2.16 (50) | 2.15 (139) |
| RTP video | 2.20 (114) | 2.20 (145) | 2.20 (177) | 2.20 (301) |
| **RTP audio** | 2.15 (40) | 2.19 (62) | 2.15 (62) | 2.16 (102) |

**Several data channels** use only what every browser has, and eight are enough. But the channels of one connection share its window, so each needs a connection of its own:
eight handshakes, NAT mappings and sessions for each child. A relay with eight children and ten standby clients would hold about 150, of the 500 that Chromium allows.
It would also take eight shares of a busy line, below a lane that is trying to give way.

**RTP video** needs a setting that only Chromium has, and had a median delay of 1.4 s in Firefox.

**RTP audio** needs one connection, and no browser paces or drops it, so the lane stays in charge. Its risk is that browsers may one day restrict such use. A browser in which RTP brings nothing
therefore falls back to a data channel, and watches under a program. If that became common, eight connections would be the design to build.

## The product

A relay with five children, at 160 ms and 2% loss, on a machine with twice as many busy threads as cores. No child lost a chunk in about 47 s.

| Relay | From a chunk's last byte at the origin to a child, two hops: medians | The worst |
| --- | --- | --- |
| Chromium | 156 to 192 ms | 430 ms |
| Firefox | 275 to 308 ms | 1,171 ms |

The whole Chromium took 0.20 cores as a leaf and 0.73 to 0.80 with five children, with no video and with the test's own reporting. **That is over the aim of 0.5,** though on that machine a core was slow.
Of the 107 millicores for each child, the Worker took 51, WebRTC's thread 24, the network process 16, and messages and the audio encoder 14. In the Worker, 43% was Go and JavaScript,
and under a third of that was AES. So the cost is the browser's own, for each packet. [What a browser costs](browser-cost.md) has the later measurements.

## What the prototype had not shown

- **Frames can be kept.** A sender holds a stock of 48 for each track, so a burst leaves at once even in Firefox, which makes only 50 a second. It uses one track until that is empty, as tracks overtake each other.
- **Firefox needs no click.** Its track makes frames even while the `AudioContext` is suspended. The first version waited for the context to run, which never happens without a sound card.
- **Chromium drops the first sound** after it says that a connection is open. Five of ten connections lost their first datagram, which cost a dial 350 ms. A sender now orders frames again after 20 ms: 1,199 of 1,200 got theirs back.
- **Chromium holds a connection's first large packets to 1 Mbps,** for about 65 ms, which looks like its test of the path's rate. The first burst of a measurement fell on that, so of 100 joiners about 60 took their upload for 0.9 to 1.3 Mbps, and could not relay for 2 s.
  We had blamed a page that was still starting. With one ignored datagram first (5447f91), none did.
- **Chromium stops asking for its port once a check succeeds.** A relay then never answered a browser that had no NAT and was nearer than the introducer. None of four such joiners played in 6 to 15 s, and all four do now that the checks wait for the port (81a6b05).
- **Chromium counts closed connections** until it collects them, and the 501st failed. An untouched buffer of 128 MB at every hundredth makes it collect. It then made 1,200 in 66 s, in a steady 202 MB.
- **Firefox does not connect to a loopback address,** unless `media.peerconnection.ice.loopback` is set.
