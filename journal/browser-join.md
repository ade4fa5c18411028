# From the tap to the picture

## The problem

A new visitor should see a moving picture within 2.5 s at p50, with 80 ms to the web host and between peers. `tools/pagebench` gave 2.95 s.
And in `browsers.toml` every join must take under 5 s, which the first run at full size missed with 6.9 s.

## The limit

With a round trip of 80 ms, a 50 Mbps download and a parent with 9 Mbps:

| Step | What it needs | Limit, s | Measured, s |
| --- | --- | --- | --- |
| The page | TCP, TLS and the request: 3 round trips | 0.24 | 0.28 |
| The scripts and the node, 1.5 MB | A request, and about 6 round trips of TCP's slow start | 0.56 | 0.67 |
| Starting the node | | 0 | 0.13 |
| A parent | The question 1 round trip, WebRTC 2, the lane 1, the request 1. The first connection is made during the download. | 0.40 | 0.50 |
| The newest whole chunk | 240 kB at the parent's rate | 0.22 | 0.40 |
| Two frames | The second is 33 ms after the first | 0.05 | 0.21 |
| All | | 1.47 | 2.22 |

## What each change gained

| Change | Effect by itself |
| --- | --- |
| Fetch the Worker's scripts before the node, so that the first connection is made during the download | From the node's start to a parent, about 1.0 s to 0.6 s. The first figure was read twice a second, so it is up to 0.5 s too high. |
| Start the video's timeline at zero, to save the first seek | None: 0.23 s from the first chunk to a moving picture either way. Dropped. |
| **Start a browser at the newest whole chunk even when room is short** (aaa1898) | p50 from 2.64 to 2.22 s, and the worst from 3.05 to 2.43 s, in 15 trials each |
| Let the benchmark's Chromium use its cache (9e74aa7) | About 0.3 s, which is no gain for visitors. Chromium caches nothing from a host whose certificate it ignores, so the Worker fetched its scripts again, behind the node. |
| The same quick start for programs, with 600 ms to catch up | Not taken. In three simulated seeds of `just-enough`, the chunks lost rose from 7, 0 and 0 to 32, 0 and 2. |
| Ask for a place from JavaScript, and dial the parent during the download | Not built. It could gain 0.3 s under a program, but needs a second reader of the protocol. |

The quick start is safe for a browser because a dial to it takes a second, by when it has caught up. Its first version also counted a sibling that had left without a word as catching up, and so seldom applied.
A host that forbids caching the scripts still costs its visitors the 0.3 s.

## The slowest joins of a hundred

| Cause | How it showed | Change |
| --- | --- | --- |
| A relay never answered a near browser without a NAT | The same viewer took 6.9 and 5.9 s in two runs | [The checks wait for the port](browser-carrier.md) |
| A browser without UDP tried TCP late, and then waited for the next chunk | 3.6 to 5.1 s | TCP after 0.4 s, and no wait for a browser behind a strict NAT (9d2e292). The simulator shows no gain from the second alone, and no more lag. |
| The lab's Chromium spent over 2 s of a core on its address bar's pages | Up to 3.3 s before the page ran, and once `joiner-not-told` | They are switched off (a2e8512). The node also counts a slow download towards saying "queued" (3b50723). |
| A phone behind a symmetric NAT queues until others leave an open relay | 5.6 to 7.0 s | Having browsers make room twice as often changed nothing in 32 simulated seeds: the slowest join was 4.2 s without and 4.5 s with it. Not kept. At 1e19fe1, after other changes to the tree, the slowest join of three seeds took 4.85 s. |

## A browser without UDP that lost chunks

In `browsers-small` such a browser lost six chunks after a relay had vanished, though not its own parent. The simulator showed the same. The relay's orphan took the place of the origin's newest leaf, which could
reach nothing else, while 40 slots were free elsewhere. With d891893 it keeps its place, and of 40 simulated seeds those that miss a limit fall from 21 to 11. Letting it push out a relay in turn changed no seed.
In the one of the rest that was traced, its TCP connection to a far parent was too slow, as [the carriers' page](../docs/carriers.md) warns.
