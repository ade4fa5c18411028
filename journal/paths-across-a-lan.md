# Paths across a LAN

## The problem

Thirty programs behind one 20 Mbps line pulled nine copies of the stream, and played 23% of their seconds. Their router did not send its own public address back in,
a browser hides its private address, and no peer may name a private address to another. So screens in one room had no way to reach each other.
This entry is about the paths. The tree that uses them is in `internal/tree/building`.

## Where the seam lies

| Option | What happened |
| --- | --- |
| Carry names in the existing `Introduce`, `Knock` and `Signal`, and hide the private address in each connection | Written as far as package `conn`, and thrown away unrun. It touched a dozen places there. It also needs the called screen to have an introducer, and thirty screens that start together have none. |
| The tree carries opaque cards, and the carrier maps a stand-in address to the real path | Chosen. The tree never holds a private address, so none can leak into an offer. Both pictures use one path, and the simulator implements four methods. |

In a program the map lies above WebRTC. Below it, the answer to a browser's check would have shown the stand-in address as the browser's own.
The price is that the fallback to TCP must be told which hosts are on the LAN. Otherwise one datagram from a neighbour would make it believe that the line passes UDP.

## What a card may say

| Option | Why not |
| --- | --- |
| A private address, accepted if it is in the receiver's subnet | It works without multicast, but is exactly "a host of the peer's choosing". |
| A program on the LAN as a STUN server for tabs | An earlier trial connected 12 of 12 without multicast. But the tabs must first be told the program's private address, and then each other's. |
| A greeting to the subnet's broadcast address | The peer would choose a port on every host at once. |
| 16 random bytes, and a random-looking address in the receiver's own /64 | Chosen. |

A program's name is a hash of its 16 bytes, because some devices have a UUID for a name. A browser chooses its own name, so that defence is not open to it.
So without multicast and without IPv6 there is no path. The page then advises one program that serves the room over HTTP, whose address a person types.

A program opens multicast DNS only while a path is opening. That keeps tests on loopback off the real network, spares 250 programs each other's questions, and finds new interfaces with no watcher.

## Trials of the paths alone

Every ordered pair, in the real lab behind a router without hairpin. A throwaway harness passed the cards, and the machine was overloaded, so the times are upper bounds.

| LAN | Ends | Opened | From the offer to datagrams both ways |
| --- | --- | --- | --- |
| IPv4 | 2 programs, 2 Chromium, 2 Firefox, 1 that cannot send RTP | 42 of 42 | 0.05 to 0.56 s |
| Both families | Programs, Chromium and Firefox | 69 of 70 | Up to 0.95 s |
| Both families, no multicast; a tab asks the last program that it reached over IPv6 | The same | 6 of 30 | |
| The same; a tab asks any program that the link names in IPv6 | The same | 20 of 20 | Under 0.6 s |

I had guessed that every tab on a dual-stack line reaches the origin over IPv6 early. One of four had. The one failure in 70 was Chromium calling Firefox, and I did not find its cause.

A capture of the multicast showed why a Firefox that calls a Chromium takes up to a second longer than other pairs:

- Firefox answers for its name only once it has the other end's card. Chromium has asked by then, and does not ask again.
- Chromium has one name for all of a page's connections, and answers for it once a second.

Giving Chromium the name again after 0.4 s sent no new question. Giving it in capitals did, and nobody answered. Both were dropped. This is why both ends must look the other up.

## The whole system

All on a 32-core machine that other work kept over 90% busy.

| Run | Result |
| --- | --- |
| The thirty programs above | Every screen played every second, and 2.1 Mbps crossed the line. |
| Eight Chromium and four Firefox behind 5 Mbps, with the feeding tab killed; 17 runs | No chunk was skipped. 1.18 to 1.35 copies crossed, with all headers and the start. |
| `school-lab`: 250 programs behind 10 Mbps; four runs on three seeds | None of about 19,400 seconds lost in any, 1.05 to 1.07 copies, joins within 1.6 s |
| 30 programs behind 1.2 Mbps | One small copy, and no second without a picture |
| 30 programs behind 20 Mbps, without multicast | 1% of the seconds without a picture |

The thirty programs later pulled three to six copies, in seven runs of seven, while the simulator and the lab showed one. The directory had begun to hide screens whose router had another hardware address.
That test's router is a Linux bridge, whose address changes as computers are plugged in. The address now only orders the screens to try, and six runs of six carry one copy.

With eight phones and four laptops on a 5 Mbps line, and the phones first, the start is slow: joins took up to 12 s, and 1.7% of the run's seconds were not at full quality. The machine was overloaded.

Not tried: Safari, phones, Windows and macOS with their firewalls, and real Wi-Fi, which loses multicast more often than other packets.
