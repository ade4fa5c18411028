# The archive stores immutable shelves, and a source directs their spreading

The problem: 3 TB must leave its stations once, over paths where one connection gives about 3 Mbps, and land on keepers that have only what the live stream leaves of their upload. Every keeper must know where everything is.

## The unit

A shelf is up to 64 MiB that never change, named by the hash of its piece hashes. A chunk, a frame, a part of a video and a pack of sidecar files are all just shelves, so storing, counting, auditing and repair are each written once. Two other shapes were considered and not built:

- **Shelves as fixed ranges of the hash space**, with holders implied by membership. The map is free, but a keeper that joins or leaves moves data that was safe, and a keeper can hold part of a shelf.
- **A record for each piece.** 12 million pieces times five copies do not fit in a keeper's memory.

With 100,000 files on 1,000 keepers, a keeper's catalogue and roster take 41 MB on disk and 10 MB in memory. No database was needed: opening takes 0.40 s, listing 0.34 s and finding holders by name 0.27 s, on two cores (`BenchmarkFullSize`).

## Spreading

The source sends each piece to one of three keepers, and tells the other two to pull it. Keepers are passive, and the same code serves stations, the origin's spool, repair and retiring.

Measured in the first 115 s of `archive.toml`, one run each, on a busy machine:

| Version | Station on 20 Mbps | Adding at the origin | Archived |
| --- | --- | --- | --- |
| Pull from the least busy holder; files in folder order (5e7c99c) | 15.7 Mbps | 2.6 Mbps, unfinished | 144 of 155 |
| Pieces avoid slow uplinks, small files go last (38fc64a), and the archive gets the whole uplink between slices | 18.2 Mbps | 9.6 Mbps | 155 of 155 |

The first version ran at 19 Mbps, and then spent 10 s on its last few pieces, which waited on relays. The two changes were not measured apart. A third try, half the spare rate while slices wait, ran on an overloaded machine and showed nothing.

A keeper that relays may have 3% of its line for the archive, and the only copy of a piece. So a pull is given up after 15 s if the sender
has upload to spare, and the piece comes from another holder or from the sender. The small `eclipse-stations`, on seeds 1, 2 and 3:

| Version | Unarchived | Least copies at the end | Source copies |
| --- | --- | --- | --- |
| Wait for each pull to end | 6, 0, 0 | 2, 4, 3 | 1.11, 1.10, 1.14 |
| Give it up after 15 s | 0, 0, 0 | 3, 5, 3 | 1.20, 1.15, 1.15 |

At first each new keeper waited those 15 s again on the same slow source, and one seed left 1 of 528 items unarchived. Now all pass over such a source, and that seed archives everything.
The first form of this could stall when every keeper was slow, because pieces that nobody would pull still held pushes back. They no longer count.

## Wrong guesses

- **"Three witnesses give the whole catalogue."** A new entry is on three keepers, not on any three. With the origin killed just after an add, a listing left files out and exited with 0. Now a listing hears from all present keepers but two, until the origin has been silent for 72 s, or fails. The same fault came back twice: once through errors that were ignored, and once because keepers with a new key were started as if they had nothing to catch up on. All three were found from outside, by `e2e/promises` and its scripts.
- **"Entries are small, so the origin can send each holder what it lacks."** With 7 stations of 2,000 small files and a 10 Mbps origin, every entry in flight sent the log's tail again to each of its holders: 3,022 files were archived in 90 s (e1af199). Now one keeper gets new entries, the others catch up from it, and keepers leave the origin alone for what gossip will bring: all 14,000 in 32 s (d54fa9c).

## Unshaped speed

See [archive-speed.md](archive-speed.md).
