# Pieces over TCP between fast peers

The problem: a large file cost 7 to 10 times rsync's processor time. On machines with one core each it was the limit: `get` of 1 GB took 81 s, and `add` 103 s.

## What the profile showed

`perf` sampled all processes while 1 GB was added to three keepers and fetched twice.

| Work | Share |
| --- | --- |
| quic-go's connection loops, of which AES-GCM is 6 points | 39% |
| Sending and receiving datagrams | 17% |
| The scheduler, mostly for handing packets between goroutines | 12% |
| SHA-256 | 9% |
| Writing files | 12% |

So about two thirds is paid for each packet of 1,200 bytes, and no single function had over 9%.

## Options

| Option | Result |
| --- | --- |
| Let QUIC find the path's largest datagram | At most 1,452 bytes, so 17% fewer packets. It would give up the rule that every datagram fits any path. Not built. |
| Acknowledge less often | quic-go has no setting for it. Not built. |
| Streams multiplexed over TCP | One more library, and one more copy of each byte. Not built. |
| TCP connections that carry one call at a time, in the same frames | Chosen. |

[The first look](archive-speed.md) had turned TCP down, because it needs a second port and passes by the limiter. Peers have since begun to listen on TCP for viewers
without UDP, and writes can wait in the same limiter. What remains is that the kernel sends in bursts, so TCP is used only where 64 kB take under 4 ms.

TCP is tied to a QUIC connection. That has already shown that the peer is there, is of this version and has room, and it notices within 10 s when the peer dies.
Acks, proofs and every other call stay on QUIC, so no promise rests on TCP.

## What each step gained

| Step | Before | After |
| --- | --- | --- |
| Fetching over TCP, one-core machines, one run each: `get` of 1 GB | 81 s | 16 s |
| The same: `add --no-yield` of 1 GB, whose keepers fetch two of its three copies from each other | 103 s | 54 s |
| Pushing unpaced pieces over TCP too | | Not measured apart |
| Staying on TCP through a dip in the limit of up to 0.2 s | | Not measured apart |

[The figures](earlier-figures.md#the-archive) compare the whole with rsync. A station that yields still sends by QUIC, because it reads the queue on its line from QUIC's round trips.

## The limit

On the machine of the figures, one core hashes 1.76 GB a second with SHA-256, and encrypts 5.0 GB with AES-GCM. rsync, as it is run here, does neither.
These are processor seconds for 2 GB, from one run under `perf` at 24f7f58.

| | Hashes and ciphers that are needed | That takes | Time outside the kernel |
| --- | --- | --- | --- |
| `get`, the client | Each piece and the whole file are hashed, and decrypted once | 2.7 | 3.5 |
| `add`, the station and three keepers | Five hashes, and three transfers | 8.1 | 29.3 |

So `get` is near its limit. The client's other large cost, 5.4 s, was the kernel clearing new pages for the file, which is slow in a virtual machine that has not used them yet.
rsync runs after umbra's files have been deleted, so the comparison probably favours it. `add` is not near its limit: the first copy still travels by QUIC.
Moving that to TCP needs a way to read the line's queue from the kernel's round trips, on each system.

## What the run on 56 machines showed

The aim was 300 GB, and 141 GB were added in the time that the machines were up. Five copies of 300 GB need about 54 disks of that size, and each stored GB took 70 to 110 s of a core,
much of it in the tunnel between the machines. The first 13 minutes added only 33 GB, for two reasons:

- **Keepers measured their upload while their one core was full.** They found 3 to 30 Mbps, and a keeper on the live stream keeps the archive within that figure. That is right for a home line, and here it also ruled out TCP.
  They were restarted as relays with a declared upload.
- **A relay's limit falls to 3% whenever a slice waits.** At a declared 2 Gbps that is under the bar for TCP, and a third of the bytes still went by QUIC. The run went on with 10 Gbps declared. The rule about dips came from this.

A wrong guess: stations that sent nothing for minutes looked like a stall at the origin. The one that was examined was replacing a holder which had given no ack. A file of 2 GB needs 90 acks, and waits for the slowest.
