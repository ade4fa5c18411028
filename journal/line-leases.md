# One relay for each line

**Problem.** Viewers on one line each measure all of it. At b90d308 the first to join relayed, and the others took children on trial. On real
processes that cost admitted viewers chunks in 6 of 20 runs of `shared-lines`, and in 17 of 20 of `operator-player`, where a player sits beside the origin.
The origin also learned of a line only when a joiner asked it, which joiners no longer do.

| Option | Result |
| --- | --- |
| Trials for the later viewers (b90d308) | `households` loses 28% in the simulator. A trial that fails overloads the first viewer's children too. |
| The viewers find each other on their LAN | Not built. Browsers cannot, and it needs a second protocol. |
| **Each viewer that could relay claims its line from the origin, and only the holder relays** | `households` loses 22%, none of it after admission. A claim is one small datagram, which the origin answers only to correct it. |

The whole audience sends at most 500 claims a second, so in a large crowd a line can be idle for minutes after its holder has left.
A restarted origin knows no holders, so for one lease it believes only those that say that they already hold their line.
A viewer at the origin's own public address never relays, because that line is the origin's.
