# Counting room by who can reach it

The problem: the origin counted one pool of slots. In `scenarios/hard-nat.toml` over half the viewers are behind a symmetric NAT and
can use only open relays. The origin saw about 800 spare slots, nearly all behind NATs, and let everybody in. Joiners filled the open
relays' emergency headroom, so orphans found no place and lost chunks for up to 90 s. That breaks promise 4.

## The design

There are three classes of viewer: IPv4, IPv4 behind a symmetric NAT, and IPv6. Each summary says how many slots each class cannot
reach, and how many of those are in use. The origin subtracts these from the totals, and runs the same account for each class
as for the whole tree. Where everyone can reach everything, the figures are zero and nothing changes.

A class is scarce when its account is tight, the tree has more room elsewhere, and some viewer has no other class. Only then do the
rules in [the protocol](../docs/protocol.md#who-can-reach-a-slot) apply. The bulletin names the scarce classes.

Only slots that are free now count as room. We did not build the alternative, which also counts slots whose holders could move:
it admits a joiner on a move that may fail. Relays move such holders beforehand instead.

## Figures

All are simulated, on `hard-nat`.

| Option | Seeds | Lost after admission | Viewers at the peak | Lag p99 |
| --- | --- | --- | --- | --- |
| One pool | 1 to 3 | 786 to 1,501 | 728 to 795 | 1.7 to 2.4 s |
| An account for each class | 1 to 5 | 0, and 7 on one seed | 643 to 744 | 1.4 s |
| **The same, with the two mistakes below corrected** | 1 to 8 | 0 | 633 to 744 | 1.3 to 1.4 s |
| That, but relays do not ask leaves to move | 1 to 8 | 0 | 601 to 717 | 1.4 s |

The first mistake was older than the design. A symmetric NAT keeps one port for the origin, so a viewer that connected to
the origin concluded that its NAT was ordinary. As an orphan it then dialled relays that it could not reach, for 6 s.

The second was to learn which classes exist from questions to the origin alone. A newcomer does not know its NAT when it asks,
and does not ask again if it finds a place. So the summaries now say which classes are in the tree.

An orphan of a scarce class may also take a leaf's place. That changes nothing in `hard-nat`, because the reserve is enough.
So we made ten of the 30 strongest open relays vanish at once, which leaves fewer open slots than viewers who need them.
On seeds 1 to 5, the chunks lost after admission were 396, 45, 30, 62 and 1,506 without the rule, and 264, 6, 0, 30 and 1,225 with it.

With 200 IPv6-only viewers that cannot relay, and 30 dual-stack relays, the peak rose from about 550 to about 610 viewers. Nothing
was lost after admission either way.

## Small trees

A tree of under 13 slots has no reserve, and an orphan is in no summary, so joiners were let in to the slots that orphans needed.
Two changes took the first 200 schedules of `umbra-lab random --lines` from 30 with a chunk lost to a joiner to 23. The origin keeps up to
four more slots while orphans are asking, and relays lend no headroom to joiners while room is short. Keeping up to another 8% did no
better. The 23 are not solved. In those that we looked at earlier, an orphan took seconds to find a place, or a relay
shed an older viewer after it had taken a newcomer.

## What it costs

Fewer viewers watch at the peak, because 8% of the open slots stay free. A newcomer behind a symmetric NAT is refused once
and asks again, so join p50 in `hard-nat` rose from about 1.3 s to about 2.2 s. A summary is 25 bytes longer.
