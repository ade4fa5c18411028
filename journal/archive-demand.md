# A popular file is copied on demand, and busy is an answer

The problem: when 235 clients fetched one 5 MB file, 53 failed with "check the network". With 200 behind one address, 22 did. In `scenarios/hot-file.toml`, 739 of 1,000 failed.

There were three causes. A refused connection or call counted as a failure, and three failures ended a holder's use. Clients kept idle connections for 8 s, so a keeper's 192 were taken by clients that had finished with it. And five holders on home lines need 457 s to send 5 GB, whatever the clients do.

## Designs

All figures are from the simulator, one run each. `hot-file` has 1,000 clients, one 5 MB file and 200 keepers of 15 to 20 Mbps, with the origin gone. If all 200 had the file at the start, it would take 11 s.

| Design | Commit | Failed | p50 | p99 |
| --- | --- | --- | --- | --- |
| As released | 09c4f6f | 739 | 79 s | 124 s |
| Busy and wait only | "Make busy an answer that fetchers wait on" | 984 were still waiting when the run ended, at 330 s | | |
| Holders also push 8 copies a round, which clients find through the index | "Copy a shelf to more keepers when its holders turn clients away" | 0 | 55 s | 62 s |
| A busy answer also names other holders | "Name other holders in a busy answer" | 0 | 50 s | 56 s |

Waiting alone is fair and too slow: all clients share the five lines, so nearly all finish last. Copies make the difference, and referrals save the wait for gossip. The last design was kept.

Holders push, because `spread` already sends each piece once and has the takers pass it among themselves. So a round costs the holder one copy's upload however many copies it makes, and the holder dials out, past its own full connection limit. Having takers pull from the crowded holders was not built.

## How many copies

The first guess was that doubling would do. But a round takes 13 to 19 s on a full line, and hardly depends on the number of copies, so few large rounds beat many small ones.

Two more cases were added. "Slow" has 200 clients and 100 keepers of 0.5 to 3 Mbps. "Large" has 60 clients, a 100 MB file and 60 keepers. The figures are p99, with seed 2 for `hot-file` and 1 for the others. No client failed in any run.

| Copies in a round | `hot-file` | Slow | Large |
| --- | --- | --- | --- |
| One for 3 refused clients, up to 8 | 56 s | | |
| The same, up to 16 | 49 s | 415 s | 148 s |
| The same, up to 28 | 43 s | | |
| One for 6 refused clients, up to 24 | 48 s | | 188 s |
| One for 12 clients that asked, up to 24, and copies go first | 47 s | 252 s | 157 s |
| **One for 6 clients that asked, up to 24, and copies go first** | 42 s | 229 s | 127 s |

Counting refusals was wrong for slow lines. A slow keeper tells clients to stay away long, so it sees few refusals and made 1 to 8 copies for 200 clients. Its 16 fetchers also took most of its line, and rounds lasted 2 to 4 minutes. Now it counts every client that asks for the manifest, and keeps 12 of the 16 slots empty until each piece has left once. Both changes were measured together, along with drawing the takers by their upload and room.

With 6 keepers and 300 clients nearly nothing can be copied. All clients had the file after 137 s, where the six lines need about 115 s.

## A crowd during the show

With the origin still up, each of the 1,000 clients of `hot-file` also asks it for the newest entries. It admitted a burst of 96 connections, and its control traffic peaked at 6.9 Mbps. With a burst of 48 the peak is 4.5 Mbps. In one run of each, with a station adding meanwhile, no viewer lost a chunk and no client failed. The fetches' p99 rose from 53 to 57 s, and the copies that stations sent from 1.19 to 1.51; whether that is noise is not known.

The rest of the peak is about 250 bytes to refuse each client, so it grows with the number that start in one second.

## What is left

- Slow lines are far from their limit of about 46 s. A new holder serves fetchers only once it has the whole shelf, and a round lasts as long as its slowest taker.
- Waiting is by random back-off, and not in order of arrival. A queue with tickets would lower the median, but not the time at which the last client finishes.
- A half is never copied on demand.
- Extra copies stay until their keeper needs the room. They cost nothing else, and the next crowd finds them in place.

## Downloads over HTTP

A download held one of 16 slots and up to 6 MB while it wrote to its client, so 16 paused clients stopped all others. Holding the slot only while fetching would move the fault to 16 downloads that wait for busy holders. So there are no slots. Each download has one piece of its own, and borrows its read-ahead from a shared 96 MiB without ever waiting. It gives that back after 2 s, and a slow client's read-ahead shrinks so that little is fetched twice.
