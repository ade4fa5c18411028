# Viewers that are falling behind go before joiners

**Found by** the simulator's checker, and traced in an outside study of promise 4.

**How it showed.** In about one schedule in 55 of `umbra-lab random --lines`, a viewer lost chunks while a joiner was let in.

**Cause.** A joiner is given its slot a second or more before it plays, and a viewer was not in need until it was 3 s late. Nothing could take the first chunk back.
The other causes lay in the lane: [copies](bugs/copies-fill-the-line.md), [long skips](bugs/one-slice-costs-six-chunks.md) and [inflated rates](bugs/reports-inflate-the-rate.md).

**Fix.** A viewer that is falling behind tells the origin, which says so in the bulletin at once. Joiners without upload then get no permit, and do not start to play.
This holds only while room is short and under 200 are watching. In an earlier trial with no such bound, somebody was always late, and the median join in `long-stalls` took 48 s.
The size is the count of people, because a peer that boasts inflates the tree's sums. Anyone can send the word, so joiners wait for at most 30 s at a stretch, and for half of the time.

A relay that has just restarted also fetches the last 2 s, which its orphans have missed.

**Tests.** The transcripts `late-holds-permits`, `late-holds-first-chunk` and `late-restarted-relay-resumes`, TestALiarCanOnlyDelayJoiners and TestJoinersWaitOnlyInASmallAudienceThatIsShortOfRoom.

## Attempts

A *breach* is a schedule with `lost-to-joiner`. A difference of under 8 is chance.

| Rules | Seeds | Breaches | Chunks lost after admission | Played |
| --- | --- | --- | --- | --- |
| None | 820001 to 821500 | 31 | 10,899 | 2,473,480 |
| No copies, and short skips | The same | 11 | 9,616 | 2,471,890 |
| All the rules | The same | 5 | 7,907 | 2,456,238 |
| None | 810001 to 811000 | 16 | 7,594 | 1,709,216 |
| An early form of all the rules | The same | 8 | 5,687 | 1,688,947 |
| **All the rules** | **830001 to 831500** | **13** | **8,929** | **2,483,828** |

Trust the last row: the others' seeds were used in tuning. It is 0.9% of schedules, against 1.8% of 10,000 before.
The rows with all the rules also include the mending of overbooked relays and of outages, which was done at the same time.

**Cost.** On seeds 820001 to 821500, 0.7% fewer chunks are played, the mean room used falls from 0.827 to 0.820, and the viewers that wait beside free room rise from 6,302 to 8,597.

The other ideas were compared on about 110 schedules that had once lost chunks, each with one to three seeds for its delays.

| Idea | Breaches without and with | Kept |
| --- | --- | --- |
| A child that gets 1.1 times the stream is no witness against the uplink | 30 and 23 of 108 | Yes |
| Joiners wait for a late viewer | 23 and 12 of 108 | Yes |
| Rates are taken by the child's clock | 21 and 16 of 216 | Yes |
| A relay that is over 3 s late takes no joiners | 21 and 17 of 216 | No. After an outage of the origin every relay is that late, and joiners waited over 15 s beside free room. |
| A child takes 1.2 times the stream's rate in place of 1.13 | 17 and 17 of 216 | No. It cost 3.5% of the chunks played. |
| A late child on a fragile line is never asked to make way | 21 and 18 of 339 | No. One slow viewer could keep a tree from growing. |
| As well as that, such a leaf is not served last, and its backlog moves nobody | 18 and 28 of 339 | No |

In `relays-restart` the limit is 2.5% of the chunks lost after admission. On its own seed:

| A restarted relay fetches | Lost after admission | Join p99 |
| --- | --- | --- |
| Nothing | 3.6% | 4.8 s |
| 1.5 s | 3.1% | 8.0 s |
| **2 s** | **2.8%** | **11.7 s** |
| 3 s | 3.3% | 12.3 s |
| 4 s | 3.6% | 15.2 s |

With all the rules, 2 s loses 3.1%. A relay offers no slots until it has caught up, so more only holds up the levels below it. Fetching the older seconds behind the live ones would avoid that, and was not built.

## What is left

- **Lines at their limit.** A viewer with 2.6 Mbps on a satellite link or Wi-Fi gains about a tenth of a second each second, and a move costs it over a second. It loses a chunk or two, and the checker blames any joiner that its parent took in the last 15 s.
- **Loans that are not repaid.** After relays have left, a leaf on credit finds no place, and the joiner that came shortly before keeps its own.
- **A second feed on a narrow line.** If a candidate's answer is lost, it feeds the viewer beside the parent for seconds. The checker calls that `tree-misreported`, in 4 of those 3,000 schedules. One was traced.
- **The count in `long-stalls`.** The oldest second on show is 3.9 to 4.9 s old, so counts that wait in a line which stalls for up to 4 s can miss it. That is by reasoning, not by a trace. Sending them by another way as well would count some twice.
