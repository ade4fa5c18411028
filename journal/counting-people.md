# Counting people

The problem: the origin added up its children's summaries. Viewers who were cut off vanished from the console, a subtree that
moved showed twice, a child that failed its audit hid everyone below it, and keepers counted as people. The queue's length was
estimated from the pauses handed out, and read 0 for one joiner.

The checker was written first. It holds each figure to 2%, or one viewer, of some true value of the last 5 s.

| Option | Random schedules with a wrong figure |
| --- | --- |
| Sums of the newest summaries, and the estimated queue | 99 of 100 |
| Each viewer counts itself once a second, and each count is passed on once. The whole queue is counted by its questions. | 13 of 100 (8 of them the archive's figure) |
| The same, but a joiner counts itself unless it asks seldom or has no clock, and the archive's figure is unknown until the origin has caught up | 8 of 300 |
| The same, and a peer with no parent writes to the origin each second | 17 of 600: 7 archived, 5 queue, 5 watching. At a later commit, 14 of 600. |
| **Every joiner counts itself, in datagrams that are not padded, on a clock that is never ahead** | 10 of 582, with a stricter checker: 5 archived, 0 queue, 4 watching, 1 behind |

Not built: a filter over the sums cannot tell a move from a departure, and a sketch of identities that is good to 2% at 200,000
takes several datagrams for each report.

A count that is passed on once is never too high, only too low when a relay dies with it. So the origin need not know whether a
second is complete: it shows the fullest of the last five. Watching and behind come from the same second, or they would add up to a false
peak whenever viewers fall behind. The queue reports more slowly, so its second is chosen separately: taken with the others, it read 4% low.

It costs each viewer about two small datagrams a second, and the origin 0.3 MB whatever the crowd. A queue of 50,000 sends the
origin about 17,000 datagrams a second, or 20 Mbps by calculation. That is the price of noticing within 5 s that a joiner has left.

The table of queued addresses lost. It kept a joiner that had left for up to 24 s, and read 2.1% high in `shortage --scale 8`.
Taking the lower of its old and present length made it 14% low.

Two wrong guesses about the clock. The viewer's own clock may run 2.5 s ahead after a slow answer, which kept old counts on show.
And a new run's first slices may be a backlog: numbering the seconds by them counted 7 of 42 viewers twice.

In the simulator no reading was wrong in `cold-rush` and `stampede` at over 10,000 viewers, or in `cut` at 4,000. With real processes
none was in `smoke`, or in `shortage` at a tenth. With the last option none was in `eclipse --scale 0.25`, in
`shortage --scale 8`, or among 8,000 viewers whose origin restarted with its clock 20 s back.

A lost count was made good only by the next one to the same parent, so a move could lose it for good. In 4,000 schedules without the
archive, 60 had a wrong figure. Repeating the counts to a parent that is being left made that 54, and showing each second for 4.9 s in
place of 4.8 s made it 47. Repeating them in every round gave 48 at 4.8 s, but costs every viewer more datagrams.

Only the 4.9 s is kept. The repeat is in the commit "Repeat the counts of people to a parent that is being left". Its gain is within
chance, and with it two of the six schedules in `scenarios/recovery` failed. One had a wrong figure. In the other a whole branch
stayed 6.1 to 6.7 s late for 15 s, too early to skip and too loaded to catch up. The extra datagram causes neither fault: any change
moves every later event, so both faults are still there for other seeds to find.

What is left, and why a wrong figure fails no random schedule yet:
- Counts that are on a link when it fails are lost. While the origin or large relays are throttled or flooded, that can happen in each
  of several seconds, and the figure dips. Sending them again would count some twice.
- A restarted origin says "at least" until a keeper has confirmed its catalogue. That takes over 5 s when most keepers are down too.
- An origin that has lost its disk believes the first keeper that it reads. If that one was cut off, it shows too few archived for some seconds (seed 2865 at 0989444).

Of 2,000 schedules at 0989444, 40 had a wrong figure: 17 a count of people, 12 an archive that was unknown for over 5 s, 1 too few archived, and 10 too many.
Those ten had two causes, and none of the ten is wrong now:

- An origin that restarted on its own disk counted the entries that its last run had signed and not lived to announce. Three hosts had those chunks, but
  perhaps not their entries. It now leaves out the last entries whose chunks are still in its spool.
- An origin that got its catalogue from the keepers rightly counted such entries, and the checker knew only of announcements. It now lets that origin count
  what was under way when it lost its disk or stood by. An exact answer would need the checker's own record of the keepers' disks over time.

With two origins, 8 of 240 schedules still have a wrong count of archived items, in either direction, and those were not traced.

## What the audience lost

With 21 of 31 viewers losing chunks, the console showed no gap: a viewer counts as behind only after 8 s with no chunk at all, and the lags came from the tree's sums,
which a viewer that is cut off is not in. The count of people already reaches the origin from everyone, so it now carries lost seconds and lag too, in 10 more bytes for each second.

Counting reported gaps alone would be late, because a gap is reported only when the next chunk comes. So a viewer also counts a second as lost once it is too old to be played.
The first version forgave what was outstanding whenever the source went idle, and counted 258 of 310 skipped chunks. The test now holds it to within 5%.

A parent gives a child's place to a newer connection with the same key. It used to forget the older connection, and a relay that still ran
sent its subtree's counts into it. With two top relays squatting in `smoke`, 4 of 24 seeds showed too few watching. The parent now keeps
taking counts on that connection, and none of the 24 does. A wrong guess was that false claims to be behind made the origin choose the
wrong second. Taking the most watching of any second changed none of the four.

## People who were unheard and did not exist

With both pictures, 8 of 300 schedules of `random --lines` had a wrong count, and 7 of those called too many people unheard, always just after a full second.
Each tree closes a second in a round of its own. Between the two rounds, one tree's new second was added to the other's from ten seconds before.
The sum now goes by the second's number, and none of 1,400 fresh schedules had that fault.

Ten of them still showed a wrong number for one picture, for up to 5 s. Two runs with too high a count were read, and in both many viewers were changing picture.
Viewers count themselves at slightly different moments of a second, which may explain those. The low counts were not traced.

## Wrong counts at 884df82a

At 884df82a, 10 of 1,000 schedules of `random --lines` had a wrong count. Four were read second by second, and so was `big-server-lost`.

| Run | What the origin had received |
| --- | --- |
| 910180 | It took the queue from one second and the admitted from the next. Those who had left the queue counted twice, and hid others whose counts were lost. |
| 910355 | Relays changed address while the audience was doubling. People who have never been counted are not unheard. |
| 910322 | Counts took up to 3 s through the small tree, while the audience grew. |
| 910287 | It had 11 on the small picture, where at most 9 were at once. Joiners were passing through that picture, and probably counted themselves at different moments. |
| `big-server-lost` | It had a queue of 210 for a second in which at least 340 waited, and only about 200 had counted themselves as queued. A joiner's small node counts nobody while it says "joining". |

Three changes were built, and none was kept.

| Change | Result |
| --- | --- |
| If the figures add up to more than any second has counted, all come from the fullest second. | Wrong figures in 300 schedules rose from 3 to 21, nearly all too low. The fullest second is probably often the oldest, and so too old. |
| A viewer with no parent gives its counts to its server every 2 s, and does not hold them for 8 s. | The wrong reading in `big-server-lost` stayed the same. That hold had been blamed for it, which was a wrong guess: no viewer in the trace was holding yet. |
| A small node that is joining counts its person as queued once the person has waited 2.5 s. | Wrong readings in a shortened `big-server-lost` rose from 1 to 8. The first picture's p99 fell from 17 s to 14 s in that one run, for a reason that is not known. |

## One second for all figures

Real programs in a shortage with no fault showed 45 people for 35, and in another trial 29 for 24. The simulator had never objected, because its checker judged each figure alone:
a queue of 10 and a small picture of 20 can both have been true in the last 5 s, though never together. The checker now judges their sum too. What had looked like 1 schedule in 100 was over half of them.

The rule is now that each person is counted once in each second, by one party, and that all figures on show are from one second.

| Change, each on top of the last | Of the 300 schedules of `random --lines` from 910100, with a wrong count |
| --- | --- |
| None, with the old checker | 4 |
| None, and the sum is checked | 171 |
| All figures are from one second: the oldest, unless a later one has no lower figure, or has more people and has had time enough | 3: two too low, and one too high for one picture |
| Whichever node speaks for the person takes the second, on the better of the two nodes' clocks. A joining small node counts a person who has waited 2.5 s as queued. | 5: none too low, but three too high in the sum after the origin had restarted |

The first change is close to one that had failed above. That one took the fullest second whatever its age, and a growing audience's fullest second is probably a young one that still lacks the queue.

The three new faults were first blamed on waiters whose messages came late, and then on an origin's clock that had been set back. Both were wrong guesses for the one that was traced, 910226.
A viewer took a new run's backlog for the time, stepped back from second 38 to 34, was told better, and counted itself in 38 again. A person now remembers the seconds in which it was counted for as long as they can be shown.
Tagging each count with its run was not built, because after a plain restart it would drop all those who are still on the last run's clock.

| Fresh schedules at 63bc465b | With a wrong count | Sum too high | Too low |
| --- | --- | --- | --- |
| 300 of `--lines` from 930000 | 3 | 0 | 0 |
| 100 of `--backup` from 41000 | 2 | 0 | 0 |

Before the changes, 161 of those 300 were wrong. On real programs, the shortage that showed 29 for 24 was right in two runs, and so was a run with 26 faults.

### People with no parent, in a crowd

Such a viewer held its counts for 8 s to spare the origin, so they were never shown. It now gives them each second to the server that last answered it, to which a browser already has a connection.
The server adds them to its own, so the origin gets no further message. A batch is repeated only to the party that first got it.

`big-server-lost` had shown 12,963 people for 10,200, and a queue of 322 for at least 340. With all the changes it had no wrong reading, so this one's gain by itself is not known.
In that one pair of runs, questions rose from 0.65% to 0.68% of the stream's bytes, and the origin's peak of control traffic was 14.5 Mbps before and 14.7 after.
Dark seconds were 3 and 11 of 153,000, and the last viewer recovered after 9 and 15 s. Whether that is chance is not known: runs on two more seeds were stopped before their end.
Up to then, the sum was too high in both before the changes, and no reading was wrong after. The rush alone has no wrong reading on ten seeds.

### What is left

All five fresh faults had too many on the small picture, by 2 in four of them and by 7 in 41082. There the show had just been reopened, and small nodes that still said "ended" probably counted people who were behind.
In 910287, viewers' clocks were uncertain by up to 0.4 s while joiners passed through the small picture. The other four were not traced.

Of 400 schedules from 920000, played before the last change, two showed too few: lines failed while the audience grew, so the missing were not called unheard.
Ten counts lost beside ten joiners look the same as ten who left beside ten joiners. The console therefore says "at least", and gives the second's age.

### Why a heading cannot be exact

Take two viewers whose clocks are known to the origin only within a round trip. In one history, A leaves the small picture just before B turns to it. In the other, B turns to it just before A leaves, and each clock is wrong by that much the other way.
Each viewer sees the same events at the same readings of its own clock, and the lines' delays absorb the difference, so every message is the same. Yet one had that picture at most in the first history, and two had it in the second.
No count is therefore right in both. The error is at most the number who change within a round trip of the moment at which they are counted. This does not explain every miscount of the random schedules: those of up to 21 people, and those of archived items, were traced later, to [a small picture that no screen showed](bugs/small-picture-counted-unseen.md) and to [a count that was called whole](bugs/archived-count-called-whole.md).
