# Keepers that leave the stream, and a monthly cap

## The problem

Every keeper took the live stream, about 1 GB an hour, though only twelve store each chunk. One that was limited to 100 kbps did too.

## Options

| Option | Outcome |
| --- | --- |
| Keepers never take the stream | Every chunk would cost the origin an upload, and keepers are good relays. |
| Each keeper decides from its rank in the roster | Rosters differ, and a keeper out of the tree cannot see that viewers are short of room. |
| Keepers start out of the tree, and wait to be called | The first chunks of a show would wait, and a crowd that arrives early would lose their slots. |
| A keeper leaves when idle, and the origin calls it back | Chosen. With twelve hosts or fewer, nothing changes. |

On real processes, with 30 keepers, one more at 100 kbps, no viewers and a 2 Mbps stream for 210 s:

| | Before | After |
| --- | --- | --- |
| Keepers on the stream after 60, 120 and 210 s | 30, 30, 30 | 22, 16, 16 |
| Chunks that the narrow keeper took | 210 | 0. It used 3.4 MB in all, for gossip and the catalogue. |
| Chunks archived, and waiting | 210 and 0 | 211 and 0 |

Repair would have sent the narrow keeper the show anyway, as extra copies, wherever there are eight keepers or fewer. Refusing them at the keeper would have had the holders retry each chunk every 24 s. So the holders leave it out while the show is on.

The simulator's keepers always take the stream, so this was not measured in a large crowd.

## The cap

It counts at the socket, so that no kind of traffic is forgotten. Stopping everything at once would let one show use up the month in which the archive is wanted most. So the stream stops at half of the cap, and new copies at nine tenths.
