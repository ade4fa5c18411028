# The past comes from other peers

## The problem

A viewer could [go back](going-back.md) only to what it had played itself, or to what a keeper would send. A keeper serves 32 pages, and has only the full picture.
In `scenarios/rewind.toml`, a third of the audience goes back to totality in a tree that is full, and half of them came too late to have it. The next day's replay has the same need, with no tree at all.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What travels? | The signed slices, as live | Not built. No store has them, and the archive has only chunks. |
| | **Whole chunks, cut into numbered parts** | Chosen. The parts pass for slices of an epoch that no run has, so lanes, repairs and all three carriers needed no change. A liar can waste one second before it is found out. |
| On which lane? | The live one, for a parent | Not built. It would save a round trip, and need a second numbering inside every report. |
| | **A new lane for each seek** | Chosen. A quick seek needs no rule, because closing a lane ends all that was under way. |
| How does a leaf lend its slot? | The parent stops sending | Not built. Every judge of lateness would need an exception, and a parent's death would leave an orphan with no position. In 40 s, a quarter of the parents go. |
| | **The parent sends each slice's proof** | Chosen. The tree cannot tell, so standbys, rescues, the count and the announcements work as they are. It costs about 20 kbps. |
| Does the past hold a lease? | A third account in the ledger | Not built. A lease keeps joiners out, and can press a live child. |
| | **It has what the ledger leaves** | Chosen. The live stream then outranks it by construction. |
| Who has a second? | A directory at the servers | Only for the replay, where nobody has a parent. A browser pays a handshake for each server. |
| | **Offers along the tree's lanes** | Chosen. They begin with the first viewer that goes back. |
| What was on air? | The origin signs a verdict in each bulletin | Not built. It would change every bulletin, and the origin that is cut off does not know either. |
| | Pass on nothing while the other origin is silent | Not built. After any takeover, the rest of the show would have no past. The replay shows those seconds too. |
| | **Pass those on only while the origins stay apart** | Chosen. When they meet, bulletins name only the last 8 s of what was off air, so the holders forget the whole time apart. |

With nobody going back, 30 of 30 random schedules played alike before and after.

## What each change gains

The machine was too busy for the scenario at its full size. These are seed 1 of a copy at `--scale 0.42`, with no keepers, whose times were shortened to 140 s and whose viewers look back for 30 s.
About 790 go back. The limits are 1 s, 4 s, 0.01, 0.55 and 0.01.

| Build | First picture, p50 | p99 | Waiting | In full | Lost their place |
| --- | --- | --- | --- | --- | --- |
| The past only when no live slice waits | 0.48 s | 10.1 s | 0.045 | 0.52 | 0.023 |
| Lent slots keep their rank, fewer dials, and a return to the chunk that is under way | 0.46 s | 6.9 s | 0.015 | 0.51 | 0.002 |
| The same, after other changes to the tree | 0.48 s | 6.6 s | 0.016 | 0.50 | 0.002 |
| And a relay with lent slots fetches the small picture for others | 0.47 s | 5.9 s | 0.013 | 0.50 | 0.008 |

The second row's three changes were not measured apart. Before them, the servers granted 251 requests and delivered 247 seconds in all. After them, 225 grants brought 952.
The last row's gain is within what one seed can show, and it downloads on a volunteer's line what nobody there watches. So it was taken out again: see "Have a relay with lent slots fetch the small picture for others" (9760623b).
In the third row, `lost_share` was 0.2331, and 0.2333 with nobody going back.

In `replay-day` at `--scale 0.05`, with one server of 100 Mbps, 0.37 of the time was in full from the server alone, and 0.67 once those ahead fed those behind.
That needed only a rendezvous peer for viewers that never have a place: it times their upload, introduces others to them, and hears their offers.

At its full size, seed 1 had a first picture after 0.8 s, and 2.4 s at p99, and waited 0.001 of the time. But only 0.50 was in full, where the limit is 0.7.
A log of 200 viewers showed one cause: the server gave the full picture to those who came first, so many who could pass it on had only the small one.
With 200 viewers and a show of 50 s, a longer list of offers at the server took the full share from 0.275 to 0.297, and serving those first whom others can dial took it to 0.320. Without the longer list, that order gained nothing.
The run at `--scale 0.05` then had 0.69. Letting a server introduce more viewers gained nothing. The full size was not run again.

In a full house with no keeper, real pages in Chromium and Firefox reached a marker from before they joined in 1.4 to 2.1 s, and a moment 30 s back in 1.3 to 1.6 s. They returned in 1.0 to 2.5 s. The machine's load was over 100.
At 32825817, with one case at a time and a like load, the marker took 1.21 to 1.81 s, 30 s back took 1.16 to 1.55 s, and the return 0.76 to 0.94 s. That is one run in each browser and each page.

## The replay on the same mechanism

| Question | Option | Verdict |
| --- | --- | --- |
| What vouches for an archived second? | Keepers store the live signature too | Not built. No earlier archive has it. |
| | **Its entry in the catalogue travels in the header's place** | Chosen. It adds 3.4 kB to the page's first download, with the other changes here. The small picture is archived with its live header. |
| Does the replay's page join the live tree? | As any viewer, and it lends its slot | Not built. It would take a place from a show that is still on, and be counted as watching. |
| | **It forgoes both pictures** | Chosen. It asks two servers only for its own address. |
| Who says what is in the show? | **The keepers' list** | Chosen. A peer's second counts only if the list has it next, so a peer cannot add one from off air. |
| How does a building take one copy? | The head fetches for those below it | Not built. It would need one wish for each screen. |
| | **Neighbours in its tree feed each other, either way** | Chosen. Only a screen that is ahead of all its neighbours stays outside. |

A dump of every peer in the whole `replay-day` showed where the room idled. At 190 s, phones had 2,000 Mbps to spare and fed about 100 viewers, while the servers were full and 900 viewers had the small picture.
About 300 viewers took their own lines for slow, over half of them wrongly, because a busy server had sent one second slowly. About 490 had under 3 s in hand, and so never looked for the full picture.

These are seed 1 with 500 viewers, two servers of 250 Mbps, no archive, and an end at 210 s. Each of the first four changes was run alone.

| Change | In full | Waiting |
| --- | --- | --- |
| None | 0.400 | 0.0020 |
| A line counts as slow only if the holder saw the path strained | 0.683 | 0.0016 |
| A crowded server asks its viewers to move to offers | 0.577 | 0.0021 |
| Those who can reach only servers rank above other leaves | 0.411 | 0.0025 |
| The small picture has its turn as often as the full one | 0.392 | 0.0012 |
| All four | 0.806 | 0.0010 |
| And phones may feed relays, and a slow line is tried again after 5 s, doubling | 0.800 | 0.0039 |
| And a viewer that waits for the full picture keeps only 5.5 s of the small one | 0.812, and 0.810 and 0.811 with seeds 2 and 3 | 0.0044, 0.0021, 0.0030 |

The third and fourth gain nothing that one seed shows. They stay because each removes a trap that the dump had at full size, where they were not measured apart.
At full size, the first 192 s had 0.452 in full before these changes. The first 201 s had 0.755 with all but the last.

`replay-lab` has 120 programs, whose origin quits without an end. In the simulator it had 0.361 in full, and 0.447 with the shorter store of the small picture.
A count of events then showed 383 dials that timed out. A program behind a NAT that waits for a place answers no knock, so as to keep strangers for the test of its reach. It was also never taken for a replay's viewer, because it waited in the small picture's tree.
With both mended it had 0.807.
On real processes it had no violation, but missed its limits: 0.032 waiting and 0.10 in full, where the limits are 0.01 and 0.6. The lab called that run overloaded, with its switch 55 ms late at p99.
At that size the miss did not come back when the switch kept up. These are single runs at 32825817 on seed 1. None had a violation, and only the last had any waiting.

| `replay-lab` on real processes | Switch late, p99 | First picture, p50 and p99 | In full | Cores |
| --- | --- | --- | --- | --- |
| 40 programs, and servers of 7 Mbps | 1.5 ms or less | 0.63 s, 1.64 s | 1.000, as in the simulator | 0.5 |
| As it is, with 120. The lab called it overloaded for one second of 80 ms | 1.5 ms | 0.42 s, 1.50 s | 0.637 | 1.2 |
| `--scale 2`, with 240 | 1.2 ms | 0.35 s, 0.90 s | 0.761 | 2.5 |
| 240, and two of the link's three servers are killed | 1.5 ms | 0.46 s, 0.96 s | 0.687 | 2.4 |
| `replay-500.toml`, with 500 and 13 servers, of which four are killed | 1.2 ms | 1.07 s, 3.45 s | 0.467, and 0.022 waiting | 3.9 |

The run with 500 misses both limits, and its cause is not traced. The simulator plays the same file with no waiting and 0.744 in full, or 0.754 if one server is killed, or 0.797 if the link names all 13.
Two of the four that were killed were in the link, but the row above shows that such a loss costs 240 viewers little. The 16 cores were 96% busy with other work too, and sampled peers waited for one up to 17% of the time, against 7 and 9% with 240.
The lab does not call that overloaded. So the load is a guess, and so is a cost that only real servers have when 500 viewers share three entries. It was run once, and TestFiveHundredRealProgramsWatchTheReplay is an expected failure.

In `replay-school`, 40 screens share a line that carries five copies. The line carried 2.1 copies with 0.28 in full, and 2.5 with 0.46 once a slow line was tried again sooner. The live show lost nothing.
A trace of one school had exactly one screen outside from 3 s after the last arrival. Until then each newcomer took a few small seconds from outside, which can make the line look slow to the first screen, whose picture all the others inherit.

At 32825817, seeds 1 to 3 of `replay-school` had 0.56, 0.60 and 0.60 in full with no waiting, the fuller line carried 1.9, 2.8 and 3.0 copies, and the live show lost nothing.

A long recording was tried on a tenth of `replay-day`: 201 viewers, two servers of 100 Mbps, all ten homes and no archive. Each viewer watches for about 100 s.

| At 32825817, seeds 1 to 3 | First picture, p99 | Waiting | In full |
| --- | --- | --- | --- |
| A show of two minutes, and nearly all come for one moment | 2.21, 2.72, 2.28 s | 0.0058, 0.0073, 0.0024 | 0.868, 0.867, 0.863 |
| A show of 30 minutes, and each starts anywhere in it | 2.23, 2.25, 2.16 s | 0.0049, 0.0033, 0.0051 | 0.832, 0.833, 0.801 |

Spreading them costs only about four points, though the servers alone could give 37%. But that is still one viewer for each 8 s of the show. A thinner crowd, whose viewers hold nothing that another wants, was not tried.

### Going back in a full house

These are seed 1 of `rewind` at a sixth of its crowd, with three servers of 34 Mbps, no keepers, and times shortened to 122 s. About 300 go back, so p99 is the third slowest.

| Build | First picture, p99 | Waiting | In full | Lost their place |
| --- | --- | --- | --- | --- |
| With the first four changes above | 5.3 s | 0.017 | 0.49 | 0 |
| And phones may feed relays | 7.1 s | 0.010 | 0.50 | 0 |
| And the full picture is sought each 0.5 s while no offer fits, and with 2 s in hand | 6.0 s | 0.013 | 0.50 | 0.013 |

The last change gained nothing, and was not kept. The limits are still missed. Over half of those who go back start from their own stores, which have the picture that they had live, and about a quarter of that was small.
The page does not ask peers for a better picture of a second that it has. Most of the spare upload is at peers that came too late, or had only the small picture, or are behind symmetric NATs.

At 6% of its crowd about 100 go back, so p99 is the slowest or the next. TestAThirdOfAFullHouseGoesBackToTotality held seed 1 to 4 s, and is now an expected failure with a bound of 6 s. Its other limits stand.

| Commit | First picture on seeds 1 to 5, p50 | p99 | In full |
| --- | --- | --- | --- |
| aeea2c38 | 0.50, 0.57, 0.65, 0.36, 0.43 s | 3.97, 2.91, 4.19, 1.83, 1.97 s | 0.67, 0.68, 0.53, 0.68, 0.70 |
| 2e4d58a4 | 0.68, 0.56, 0.81, 0.53, 0.45 s | 4.85, 2.17, 5.66, 2.58, 2.73 s | 0.70, 0.74, 0.64, 0.68, 0.78 |

The start is slower on four seeds of five, and more comes in full on all. Neither was traced. Seed 2 has a `sent-away` on both builds, and on the later one 0.012 lose their place, where the limit is 0.01.

At its full size and 32825817, `rewind` [misses three limits, and on seed 3 a fourth,](../docs/figures.md#going-back) by about as much on each seed, and by more than the small copies above did. No further change was tried.
Those who stay live lose nothing by it: on seed 1, `lost_share` is 0.2157, and 0.2164 if nobody goes back. Each run has one `lost-to-joiner`, which is the full tree's known fault. Seed 1 has one with nobody going back too, and seed 2's comes before anybody does.
TestTheWholeRewindMeetsItsLimits allows no violation, so it fails until that fault is mended.

### Going back on real programs

The first run of `[[rewind]]` in the lab had two `tree-misreported`, for viewers that got the past from a peer other than their live parent. The simulator leaves the past's packets out of that count, but the lab's switch cannot tell them from the stream.
The lab now counts the holder that a viewer names among its senders. Then `going-back.toml`, in which 7 of 14 programs go back, had no violation in two runs. Their first picture took at most 0.8 and 1.3 s, and nobody waited or lost a place.

### Counting those who look back

During a bridge the origin took everybody in the full tree to see the small picture. A count now says who has lent its slot. That alone left 3 to 5 wrong readings of 165, where there had been 9.
The rest were viewers that had lent their slots, missed the bridge, and so joined the small tree for a picture that nobody watched. They no longer do, and three seeds have no wrong reading.

With all of that, the whole `replay-day` met its limits at 19410981 on seed 1: a start after 0.77 s at p50 and 2.43 s at p99, 0.0042 waiting and 0.846 in full. At 32825817, seeds 1 to 3 [all meet them](../docs/figures.md#the-replay).

With `--scale 10`, seed 1 misses two: the start takes 5.42 s at p99, and 0.414 is in full, which is little more than the servers' own 37%. The cause is not traced, and no fix was tried.
A guess is that scaling leaves the link with two of the 20 servers, and that viewers meet only at those. With 500 viewers and 20 servers of 25 Mbps, naming two gave 0.73 in full and naming all 0.96, where two of 250 Mbps gave 0.83.
But such small servers also made viewers wait for 27% and 4% of the time, so that copy proves little. TestTenTimesTheReplayDayMeetsItsLimits is an expected failure.

## Wrong guesses

- The upload that the ledger leaves was taken to be there. On a server, handshakes and children that catch up used all of it, and the searches of those who got nothing added more handshakes.
  A holder now measures what it can really send, and only lent slots are sure.
- Only a viewer with no slots was to lend its own. A desktop page with slots and no child then waited 15 s in a full house.
- A return was to wait for the next whole chunk. One failure above the viewer then cost it the 3 s.
- A holder with plenty of upload began with the full picture. A phone on 1 Mbps then never got its first second, since each try was given up as too slow.
- Leaving a second out was to be rare enough to need no patience. But a search that nobody answers proves little, so it takes two, and a holder that is only busy is waited for.
- The depth of calls in a bulletin was taken to say that the origins were apart. It came 3 s after a cut, when seconds were cleared after 2.5 s, and a restarted origin named no pair at all. Simulated peers passed on seconds from off air in both cases.
  Beside a backup with more upload it stood for good, so holders would forget the whole show when the source stopped. Bulletins now have a bit for it. The simulator does not note that a backup has run, so it still shows the second case.
- A program took a page that had fetched no segment to be looking back. But no segment comes while the slot is lent, so a second page that stayed live stood still for good. A request for the playlist now counts too.

## What is left

- Half of the parents came too late to hold what is wanted, so their lent slots carry nothing.
- A return within 1 s has no margin after lending a slot that has nothing to spare, since the keyframe's second alone takes up to 0.9 s. A longer round trip or keyframe interval would miss it.
- The node grew by 25 kB, which every page downloads before its first picture.
- A server without `--keep` that starts late or restarts does not fetch the earlier show.
- The lab's browsers cannot watch the past, because its source makes no video. `rewind --scale 5` has no whole run, and only seed 1 has been compared with nobody going back.
