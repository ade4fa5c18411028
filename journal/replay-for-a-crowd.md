# The replay for a crowd

## The problem

A keeper served 32 pages, and eight of one address, whatever its line. Each page held a place at three keepers and waited for the slowest.
Two servers and ten homes so gave 7 to 9 smooth replays. The archive had no small picture, and a page fetched the whole list three times before it began.
[The past from peers](the-past-from-peers.md) has the other half: viewers that feed each other.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Whom does a keeper serve? | A larger count | Not built. No one number fits both a home and a server. |
| | Everybody, sharing the line | Not built. One page too many makes all of them stall. |
| | **Seats, priced by the picture's rate** | Chosen. On 1 Gbps, 1,000 pages of a 2 Mbps show get 277 full and 723 small seats. A keeper that does not know its upload lowers its limit when most pages starve. |
| Which keeper does a page use? | Three in turn | The old way. It takes three seats, and goes at the slowest one's pace. |
| | **The quickest, and a second after 0.7 s if that should be twice as quick** | Chosen. Keepers name others in proportion to their uploads. |
| How is the small picture kept? | As shelves with entries | Not built. It doubles the catalogue and the acks, for something that can be made again. |
| | Keepers join the small tree | Not built. It takes places that a full crowd needs, and a late server gets nothing. |
| | **Keepers fetch it by the full chunks' names** | Chosen. It is served only with the full chunk's entry, so it needs no rule of its own about off air. |
| Where does a server hold the whole show? | As more copies | Not built. Repair would count them, and drop them as surplus. |
| | **In a folder that is only a cache** | Chosen. It needs no sync, and yields to shelves. |
| How is a long show listed? | Whole | The old way: 180 kB from each of three keepers for five hours, by calculation. |
| | Blocks by position | Not built. Keepers with different holes would disagree about them. |
| | **Blocks of ten minutes by the clock** | Chosen. One is about 7 kB with its margins, and a link to a moment names its block. |
| What does a web host get? | HLS | Not built. The page could not verify it. |
| | **A keeper's answers, as files** | Chosen. The host is then one more keeper to the page. |

## The processor

`tools/replaybench` runs one server on two cores, and stand-ins that check every second. The stream has 1.9 Mbps, and the upload is 1 Gbps.

| Server | Machine | Pages | Served | Cores |
| --- | --- | --- | --- | --- |
| pion/sctp | Load 95 | 400 | 32 | 0.38 |
| Our own sender (f76dea80 without its pools) | Load 95 | 400 | 118 | 0.46 |
| And buffers that are used again (14e761d4) | Load 95 | 400 | 207 | 0.57 |
| nginx over TLS | Load 95 | 400 | 398 | 0.32 |
| 14e761d4, three runs | Quiet | 385 | 271 to 312 | 0.66 to 0.71 |
| The same in the small picture | Quiet | 2,500 | 1,906 to 1,922 | 1.11 to 1.17 |
| And charged every 20 ms (c5329634), three runs | Quiet in the first run | 400 | 400 | 0.88, 0.99 and 1.04 |
| nginx over TLS, at the same times | The same | 400 | 400 | 0.18, 0.24 and 0.25 |
| c5329634 in the small picture, one run | Short of processor | 2,500 | 1,675, with a ninth of the seconds late | 1.39 |
| 32825817 in the small picture, five runs | Load 50 to 80 on 16 cores | 2,500 | 2,059, 2,074, 2,059, 2,242 and 2,330. None was refused, and the rest were late | 0.83 to 0.97 |
| The same with `-upload 500Mbps`, one run | The same | 1,250 | 1,154 | 0.53 |
| The same with `-upload 200Mbps`, two runs | Load 100 | 500 | 500 and 498 | 0.40 and 0.42 |

On the loaded machine the stand-ins were starved too, so the server shed them. Those rows are single runs, and only compare the cost of a replay.

At 32825817 the seats no longer limit the small picture, and neither do the server's two cores. In 8 s of the last run with 2,500, its threads ran for 6.2 s and waited 9.8 s for a core, and the stand-ins' ran for 23 s and waited 33 s.
Its socket dropped 9,268 datagrams. Half the crowd was late about as often, with no drop. Letting the stand-ins use eight threads in place of four, from the second run on, gained nothing sure.
So the load is the likely cause of what is still missing, but no quiet machine has shown it. TestOneServerFeeds2500SmallReplays is an expected failure until one does.

pion/sctp was the worst gap, as it was [for live children](data-channel-sender.md). Its replacement is about 400 lines, and only sends well: what a browser sends is taken in order or not at all.
In virtual time it carries 32 Mbps at a round trip of 80 ms, and 2.5 Mbps there with 1% loss each way.
The rest of the gap is the carrier's. TLS writes records of 16 kB, and the kernel takes the acknowledgements. A data channel seals and checksums every 1,164 bytes, and the program opens each acknowledgement itself.

## A show of five hours

TestAPagePlaysAnySecondOfFiveHoursWithoutTheWholeList ran once, on loopback at a load of 80, with tiny chunks and one server. Four seeks took 0.39 to 0.95 s.
The first picture came 9.5 s after the page was opened, which includes the start of its WebAssembly.
Most of that was the load. At 32825817 and a load of 90, the same test started in 2.9 s, and its seeks took 0.13 to 0.19 s. Then new Chromiums opened five hours and one minute in turn, five times each.

| On loopback, from the navigation | Five hours | One minute |
| --- | --- | --- |
| The node has started | 0.81 to 1.04 s | 0.72 to 1.23 s |
| The first list is checked | 0.89 to 1.12 s | 0.85 to 1.38 s |
| The page stops waiting for more lists | 1.59 to 1.82 s | 1.55 to 2.08 s |
| The picture plays | 1.83 to 2.11 s | 1.73 to 2.28 s |

So the show's length costs under 0.1 s. The page waits its whole 0.7 s for two more lists because the link has one keeper, and the dead origin might name others. A shorter wait was not tried, since the other lists are what corrects an outdated keeper.
On a real line the download decides. `tools/pagebench -replay` has four keepers and 80 ms, and three trials each gave 2.65 to 2.71 s on 50 Mbps and 4.35 to 4.37 s on 4 Mbps. The replay's page fetches 958 kB, which alone takes 1.9 s on the slower line.
A first visit therefore misses the 2 s, which TestAFirstVisitStartsWithinTwoSecondsAndSeeksWithinOneInFiveHours records. To meet it, the page would have to verify and play seconds without the node's WebAssembly, in a second copy of that logic.

## Wrong guesses

- The server was expected to run out of processor first. On a quiet machine it refused a quarter of 400 pages while it used 0.7 cores. An idle node has few turns, so it was charged for its sending in lumps, took its upload for spent, and throttled the archive.
- A page took a second to have 250 kB until a moving mean said otherwise. With small chunks it then found every line too slow, and left the full picture for nothing.
- A page was to change to the small picture second by second. But where one second lacks it, the full picture cannot begin before the next keyframe. So the small one is taken only if it reaches that far, up to four seconds ahead.

## What is left

- 2,500 small replays from one server have not been shown, and a first visit takes over 2 s.
- Nobody makes the small picture again for an earlier release's archive, or for seconds that a sender brought late.
- A gateway's replay and a program's own have only the full picture.
- With keyframes over 4 s apart, a hole in the small picture can cost the seconds up to the next keyframe.
- The console shows the load of servers, and not that of other keepers. Those who wait are let in as they ask again, and not in their order.
