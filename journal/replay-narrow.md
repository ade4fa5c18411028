# The replay with almost no upload

A viewer that feeds nobody has a limit of 100 kbps, of which its archive calls get 83. With 40 keepers, its replay took half a minute to start, and stalled.

Each run is on loopback, with 45 segments of a 1.8 Mbps show, while the page's list of files is polled.

| Design | Lists, s | First segment, s | All 45, s |
| --- | --- | --- | --- |
| As in b90d308 | 27.2 | 28.9 | 147 |
| One new connection a second, connected keepers first, no check of availability | 1.4 to 2.6 | 8.7 to 14.9 | 15 to 172 |
| One handshake at a time, one keeper for each question, and no measuring of an upload that can feed nobody | 1.8 to 2.0 | 2.5 to 2.7 | 16 to 17 |

The last row is four runs: 17 and 40 keepers, with the origin on and off. None would have stalled a player.

The first guess was that a handshake costs its 4.5 kB. But a packet takes 120 ms at that rate, so two handshakes at once outlast QUIC's first timeout,
and each then sends its packets again. A trace showed calls of 7 s behind a rate that should have been safe. Waiting for each handshake to end needs no figure for its cost.

The viewer also measured its upload for ten seconds and more, and meanwhile left the archive 40 kbps, although no result could have given it a slot.

Lifting the limit for a viewer's own requests was not built: `--max-upload` is promised to cover all sending.
