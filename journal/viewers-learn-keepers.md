# How a viewer learns where the archive is

## The problem

The broadcast's link names only the origin. A viewer that watched without opening Archive knew no keeper, so "Watch it again"
failed once the origin was off. TestAViewerThatOnlyWatchedFindsTheArchiveWithTheOriginGone shows the case.

## Options

The costs are worked out for 200,000 viewers. They were not measured, and only the third option was built.

| Option | Cost | Verdict |
| --- | --- | --- |
| Each viewer asks the origin | 200,000 QUIC handshakes and 1.6 kB answers. The origin's budget for answers is 24 kB/s, so that takes almost four hours. | No |
| Each viewer asks its parent over QUIC | Every relay needs a QUIC listener, and children behind NAT cannot always dial it. | No |
| Three addresses in each beat from a parent | 22 bytes a second on each link over IPv4, under 0.01% of the stream. A relay stores only the last three. | Chosen |

The origin draws anew for each child and each second: mostly at random, so that viewers do not all turn to the same keepers, and a
quarter from those that have served longest, so that some addresses still work months later. A viewer remembers the last 32.

The addresses are not signed, so a lying parent can replace them all in 11 s. That costs a way in, never a right answer.
A signed source can replace the beat by calling `Peer.NoteKeepers`.
