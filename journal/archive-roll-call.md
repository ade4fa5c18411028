# What the operator is told about keepers

## The problem

The console said that nothing was at risk while three keepers refused a file, after all keepers were killed, and with a third copy on the origin's own computer. It read the roster, which waits 36 s for a silent keeper so that repair does not start for nothing.

## Options

| Option | Outcome |
| --- | --- |
| A shorter wait in the roster | Gossip needs most of that time to reach 1,000 keepers, and repair would copy for every hiccup. |
| Use the answers to the chunks' calls | There are none before or after the show. |
| Call every keeper | A new connection costs the origin 4 kB. |
| Call the same 32 every second, for the console alone | Chosen. If hardly any of them answers, the rest are not taken on trust. |
| Warn whenever a shelf of 64 MiB would not fit | The origin cannot tell how much extra copies would free, and small pledges would warn for ever. |
| The station reports the size that found no room | Chosen. The warning stays until a shelf as large is archived, or three hosts have that room. |

On real processes with three keepers of 100 MB:

| | Before | After |
| --- | --- | --- |
| A warning about a refused file of 30 MB | None in 50 s | 1.4, 1.3 and 0.7 s |
| A warning after all keepers are killed | 32 s | 3.9, 4.0 and 3.9 s |

With more than 32 keepers, the loss of a few that are not called still takes 36 s to show.

## Earlier versions

Changing the protocol's name in the handshake alone would make an old keeper look like a dead one, to both sides. So each end offers all the names up to its own, and the later end answers every call with a request to upgrade.
