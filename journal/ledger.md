# One ledger for a peer's upload

**Problem.** A child's state was five flags and three times, set from four files, and the function that found room had thirteen exits.
Three [rules of the slots](slot-invariants.md) were broken so often that they failed no run. On seeds 1 to 600 of `random --lines`,
88 schedules had `sent-away`, 6 had `relay-overbooked` and 1 had `wrong-child-gives-way`.

**Design.** Each child holds one lease, with a cost, one of six states and a rank. `Ledger.Settle` is the only code that evicts.
The new state is *pressed*: the child searches everywhere for 3 s while it is still fed. Before, a child was either offered a few places or cut off.
A ledger is one budget, and each tree node has an account in it with its own cost. [The two pictures' nodes share one.](small-room.md)

All figures are simulated. A difference of a few schedules with `lost-to-joiner` is chance.

## What each change gained

Each row adds to the one above, on seeds 1 to 600 of `random --lines`. From the second row on, `sent-away` is judged by the new check, which is described below.

| Change | `sent-away` | Overbooked, wrong child | `lost-to-joiner` | Lost after admission | Room used |
| --- | --- | --- | --- | --- | --- |
| 2801a211 | 88 | 6, 1 | 3 | 3,488 | 0.820 |
| Leases. A child is pressed before it is evicted, and one that is only invited still counts against the budget. | 10 | 0, 0 | 3 | 3,534 | 0.820 |
| A newcomer keeps a slot for the very child that it displaces. A climber whose exchange fails goes back. | 1 | 0, 0 | 2 | 3,728 | 0.815 |

Five of those ten were faults in the new check, which were mended together with the third row. Traces of the rest found its cause.
A newcomer held a slot for 2 s, for any displaced peer, and only if it had a slot at the usual size. So it often gave away the place that it had promised.

| Fresh seeds 700,001 to 701,000 | The three rules | `lost-to-joiner` | Lost after admission | Played | Wrongly queued | Room used |
| --- | --- | --- | --- | --- | --- | --- |
| 2801a211 | Not counted | 1 | 5,620 | 1,635,986 | 5,531 | 0.823 |
| dc9428e4 | 1 `sent-away` | 3 | 5,939 | 1,628,722 | 5,885 | 0.821 |

In that one, a peer with no free slot climbed past its own parent, which then had nowhere to go. A full tree now refuses that.
With that, seeds 710,001 to 712,500 had no `sent-away` and no `wrong-child-gives-way`, and used 0.818 of the room. Seven had `lost-to-joiner`.
One had `relay-overbooked`, at the origin. It was not traced, and that seed no longer shows it.
On the first 600 of them, a3342c16 had `lost-to-joiner` in 4 and lost 3,799 chunks after admission. 2801a211 had it in 1, and lost 3,215.

So the three rules broke in 2 of 3,500 schedules, at a cost of 0.4% of the chunks played. **But on the 1,600 fresh seeds that both versions played, viewers lost a tenth more chunks,
and `lost-to-joiner` rose from 2 schedules to 7.** A likely cause is that feeding a pressed child spends its siblings' time where no place exists. That was not tested.

At 9a6abf2f, seeds 710,001 to 710,600 had `lost-to-joiner` in 2 schedules and lost 2,824 chunks after admission, with pressed children still fed. So that was probably not the cause.
Which change in between helped is not known. Two schedules were traced, and both had round trips of 0.5 s or more. In one, a viewer with a downlink of 2.6 Mbps
asked three relays at once, and all three began to feed it. Such a viewer now asks one at a time. On 130 schedules with such lines, that gave 1 with a violation instead of 2,
and lost 446 chunks instead of 342. Both differences may be chance.

## The check for `sent-away`

It used to pass any eviction that named some place, and any eviction of a child on credit. It now passes neither.
It has one new exception, because somebody must lose when a full tree loses a relay: the relay has too many children because it took in orphans,
the child has searched for 3 s, and the relay counts a shortage. It is thus stricter in two ways and looser in one.
The alternative was to refuse every orphan for which no place is known, which gives up a branch to save a leaf. That was not built.

### Evictions beside a free slot

Three schedules with `sent-away` were traced, and each had a cause of its own.

| Schedule of `random --lines` | Cause | Change |
| --- | --- | --- |
| 9053, at 53bbe8f6 | The check was wrong. It kept the free slot of a relay that had since moved indoors. | It forgets that slot. |
| 20103, at e31b68fb | The child shunned the only free relay, which had failed it earlier. | A child that must go, and has nobody else to ask, shuns a relay for only 3 s. |
| 89, with the full picture alone | A viewer behind a symmetric NAT dialled a relay that was open without knowing it, and gave the dial up at its next step. | It waits for the answer. |

An evicted relay also could not offer its own slots while it still hung on its old parent. It now lets that parent go once it has lost the stream.
For a time the check excused any dip in the upload of a relay that is in both trees. The dip must now cost a slot.
It also passed an eviction that cost no second in crowds of 200 or more. That now applies from 2,000, because the stricter check has not been tried on larger crowds.

## Both pictures on a narrow line

With both pictures, 10 of 300 schedules had `lost-to-joiner`. In five of the eight that were traced, a downlink with little room beside the stream carried both.
The full picture was 5 s late, so the small one had the newer seconds and kept the screen. Beside the small one, the full one never caught up, and lost a second every few seconds.

Such a viewer now leaves the small tree as soon as the full picture plays in time. Its picture can stand still once, until the full one has reached the same second.
It also no longer takes the small picture's share of its line for a line that is too slow. These are eight schedules that had failed, on six new network seeds each.

| | `lost-to-joiner` | Full chunks played | Lost after admission | In neither picture |
| --- | --- | --- | --- | --- |
| Before | 14 of 48 | 80,355 | 2,201 | 4,494 |
| **After** | 3 | 87,229 | 957 | 7,949 |
| And the small node counts the full picture's bytes too | 3 | 87,096 | 876 | 7,923 |

The last column is the price. Its likely cause is that narrow relays had been carrying the small picture for joiners, at the cost of their own seconds.
**On the 300 ordinary schedules the gain is within chance:** 9 had `lost-to-joiner`, with 3,442 chunks lost for 3,617, and 9,207 in neither picture for 9,518.
A first form left the small tree before the second that bridges the two pictures had come, and had 15.

A viewer on a narrow line also skipped so little that it was at its limit again at once. Skipping a second further lost 249 chunks instead of 305, in 48 runs of six hard schedules with the full picture alone.

The traces that remain have no common cause:

- Chains of relays with round trips of over 0.5 s fall behind, in either picture.
- A viewer that has lost the full picture joins the small tree as a newcomer, and can wait there beside other joiners.
- A viewer that has twice given the full picture up for a slow line asks again as a joiner.
- A viewer in need finds no place for many seconds while a joiner does. Why was not found.

## Joiners and late viewers

These are 19 schedules that had lost chunks, with 12 seeds each. Each row adds to the one above.

| Rule | `lost-to-joiner` | Room used | Kept |
| --- | --- | --- | --- |
| 2801a211 | 12 | 0.811 | |
| The ledger, on whose failures most of the 19 were chosen | 16 | 0.804 | |
| A viewer that is late, or has a narrow line, does not move just to free a scarce slot | 8 | 0.792 | For late viewers only |
| A joiner with one slot takes no place beside a late child, and a child on a slowed path is never asked to move | 7 | 0.790 | The first half |
| Beside a late child, no joiner is taken even if it has slots | 7 | 0.790 | No |

On seeds 1 to 400 and those 19, no exchange beside a child that is 1.4 s behind, together with more demand for permits, gave 3 schedules against 2.
A reserve of 15% in place of 20% then raised the room used from 0.820 to 0.837, and those schedules to 6. None of these was kept.
Ending a trial as soon as a sibling falls late was not tried.

The traces that remain are of two kinds. In one, relays have left a full tree, a viewer is evicted in a real shortage, and a joiner that *brought* room came within 15 s.
In the other, a viewer on a narrow or distant line loses seconds at each move, under parents that have upload to spare. No order among leases cures either.

Two plain schedules with a throttled origin recovered late in 6 of 32 runs, against 3 at 2801a211. Counting an invited branch's backlog made that 2,
no trial in a late branch's place made it 4, and both together 4. Both were kept, because together they lost least: 6,870 chunks, against 7,538 without them and 7,429 at 2801a211.
The mean time to recover is still 5.2 s there, where it was 3.7 s. On 238 other plain schedules it was 0.78 s against 0.75 s before those two rules.

## Places that are owed

A child that was taken beyond the free slots ranks lowest while its room has failed. That covers a joiner that stops relaying, and a liar that fails its audit.
`few-liars` still loses a few chunks on some seeds. In the one trace, orphans went from one liar's false *free* slots to the next.
That was mended later. A parent cut a boaster's rank to the upload that it had shown, but passed its 32 free slots on, and ten such offers filled every list of places.
It now doubts 16 or more unproved slots that stand unchanged for 2 s while room is tight, and passes on one permit for them.
On seeds 1 to 12, runs with a violation fell from 4 to 0, and chunks lost after admission from 67 to 0. Twelve more seeds had none either. No other design was tried.
With 60 liars, three seeds still lost 485 to 950 chunks. A liar that varies its claim would escape the rule.
A climber that was told to go back, and stayed, used to be ranked by the size that it claimed, so it could have a smaller sibling evicted.
It now owes its place, whatever its size. The fear was that an honest climber's whole branch would lose the stream. It has 9 s to find a place instead of 3, and then asks elsewhere as an orphan does.
One honest climber was still evicted, because its old parent was overbooked and could take neither it nor the displaced peer. The child of such a relay no longer climbs in a full tree.

A late return to the origin needs a ticket that the origin signed. A ticket from any parent was rejected on paper, because an attacker can be its own parent.
So a viewer that was deeper in the tree, and comes back after the 8 s for which slots are kept, takes nobody's place.

## Squatters

`squatters` lost 0.7%. The first guess was that squatters fill the room which later joiners need.

| Change, on seed 1 | Lost | Join p99 |
| --- | --- | --- |
| Room is kept for as many addresses as have lately been new, and the class stays short meanwhile | 0.49% | 23.3 s |
| Twice that room, and crowded addresses get only a third of the origin's burst of answers | 0 | 3.0 s |

The loss was all in the 30 s after the squatters came, while the origin's answers were at their limit. No one of the 1,000 addresses asked enough to count as greedy.
Seeds 2 and 3 lose nothing either. A squatter and a school look the same, so once others have waited 10 s in a full tree, crowded addresses get up to half of the turns.
A fixed handicap in the queue was rejected on paper: it would pass this scenario only because the run is short.

## Size

Lines, struct fields and constants, without tests.

| Package | 2801a211 | With this change alone |
| --- | --- | --- |
| `downstream` | 2,400, 134, 2 | 2,393, 128, 2 |
| `admission` | 1,034, 87, 9 | 1,059, 86, 9 |
| `tuning` | 705, 12, 271 | 699, 12, 267 |
| `ledger` | | 543, 33, 18 |

The hope was that rules would go. Some did: the separate path for an unsure yield, the search for a lighter child, the count of returned viewers, two slots kept for a late child and the second queue.
But tickets, promises and owed places were added. **With `ledger` counted, the code has grown by 555 lines,** and `admission` has grown too.
The function that judges a request is as long as before, because who *may* have room is still policy. Only who *loses* it has become one rule.

## Causes that a trace of every failure found

At 7b36a5ea, 1,800 seeds (1,200 from 910,001, and 300 each from 920,001 and 930,001) had `lost-to-joiner` in 35 schedules and `sent-away` in 7. Nearly all were traced, as were failures that the fixes then brought up.

| Cause | Seen in | Change |
| --- | --- | --- |
| A viewer that had lost the full picture joined the small tree as a newcomer. The hold that protects viewers from joiners then kept it dark. | 920053, 930130 | It keeps its standing in both trees. |
| A small viewer took its parent's queue for its own line, and so looked for no other parent. | 920124, 930115, 930263 | A line that carries bursts at the full picture's rate is not blamed. |
| A peer that two answers named was dialled twice. Six slow dials kept a viewer from a free slot. | 911130, 910666, 910179 | Each is dialled once, and one attempt is always on a program. |
| Any dip of the budget counted as lost upload, once a slot had gone to the other picture. | 920064, 930045 | The dip must cost a slot. |
| A slot came free while a child was pressed, and the other picture took it before the next round. | 930014 | The pressed child gets it at once. |
| A frozen origin counted its pause as its children's search. | `--backup --small=false` 21320 | The search starts afresh. |
| An introducer used a dead connection to a hidden relay for 7 s. | `--small=false` 139 | It uses the one that it heard last. |
| After a stall, an orphan waited over 7 s on connections that the other ends had closed as unproven. | `long-stalls` | It dials afresh. |
| An origin whose leases did not fit began a trial. | 920064 with `--seed 2` | It refuses. No test covers this. |

Each row below is 42 of those schedules on five new network seeds, so 210 runs. The later rows each add one rule to the second.

| Rule | `lost-to-joiner` | `sent-away` | Seconds in neither picture | Kept |
| --- | --- | --- | --- | --- |
| 7b36a5ea | 31 | 2 | 22,242 | |
| Standing in both trees, the dials and the dip, which were not measured apart | 31 | 4 | 19,105 | Yes |
| A wide line is not blamed | 19 | 3 | 18,162 | Yes |
| A small relay keeps its last slot for a late child | 24 | 4 | 19,823 | No |
| A small viewer is in need, and takes no joiner, from 2.5 s late | 21 | 7 | 24,716 | No |
| A late viewer on a poor line declines an invitation to move | 35 | 5 | 21,442 | No |

These have ten network seeds each, so 420 runs.

| Rule | `lost-to-joiner` | `sent-away` | Seconds in neither picture | Kept |
| --- | --- | --- | --- | --- |
| The kept rules above | 34 | 9 | 37,411 | |
| A pressed child dials two at once, and has a second more in the small tree | 41 | 7 | 34,242 | No |
| A late viewer does not climb, and a pressed one does not blame its line | 37 | 8 | 38,525 | No |
| A narrow line turns to the small picture from 5 s late, not 7 s | 39 | 9 | 37,627 | No |
| The kept rules, with freed room going to a pressed child and no trial beyond the budget | 47 | 8 | 38,025 | Yes |

Chance moves such a count by about 6, so the last row may be a real loss. It was kept because no eviction in it lacked a reason.
The guess had been that a viewer's standing in the small tree was the main cause. It mended its own seeds, and others failed in their place.

`crowd --scale 0.02` has the million's evictions after the servers fail, in seven minutes of one core. Seeds 1 and 2 had 27 and 25 violations before these changes, and 39 and 11 with the first four. The cause is in the last table below.

An origin could also pass `--upload`. The archive took 88% of it whatever the messages took, which made 102% in a test with a flood of questions. It now gives way once the last second has used 95%.
A backup that once sent 10.92 Mbps against 10 may have had that cause, but that run was not repeated.

## Where the goals stand

The goal was 3,000 fresh seeds of `random --lines` with none of these violations, and it is missed. All have both pictures, and each schedule counts once, for its first violation.

| Schedules with | f612a649: 1,400 from 900,001 | 7b36a5ea: the 1,800 above | 63bc465b: 3,000 from 1,000,001 |
| --- | --- | --- | --- |
| `lost-to-joiner` | 19 | 34 | 50 |
| Of those, in the small picture | Not counted | 20 | 15 |
| `sent-away` | 5 | 7 | 5 |
| `relay-overbooked` | 2 | 0 | 1 |
| `wrong-child-gives-way` | 0 | 0 | 0 |
| `tree-misreported` | Not counted | 1 | 1 |

So `lost-to-joiner` went from 1.9% of schedules to 1.7%, which is within chance. Its share in the small picture halved, and that in the full one rose by half.
Chunks lost after admission rose from 6.9 to 7.3 for each 1,000 played. The last column also has that commit's other changes to the tree.
In 1,000 seeds with the full picture alone, 2801a211 had 2 with `lost-to-joiner`, 123 with `sent-away`, 12 overbooked and 1 with the wrong child.

The mean room used is 0.755, where 2801a211 had 0.82. That figure counts only the full picture, so some of the difference is upload that now carries the small one.

The code was to shrink, and that is missed too. These are lines, struct fields and constants, without tests. The later column includes the small picture, buildings and the work for large servers.

| Package | 2801a211 | 63bc465b |
| --- | --- | --- |
| `downstream` | 2,400, 134, 2 | 3,005, 149, 13 |
| `admission` | 1,034, 87, 9 | 1,289, 94, 10 |
| `tuning` | 705, 12, 271 | 920, 18, 341 |
| `ledger` | | 764, 45, 27 |
| All of `internal/tree` | 12,027, 881, 89 | 20,788, 1,426, 242 at 742707d2 |

### What is still missed, and why

| Goal | Figure | Cause, as far as it is known | Tried | Expected failure |
| --- | --- | --- | --- | --- |
| No `lost-to-joiner` | 50 of 3,000 | Those 50 were not traced. In most earlier traces, a viewer with round trips of 0.4 to 1 s, or a narrow downlink, is seconds late and never catches up, and a joiner gets in nearby. In others a small viewer's parent fails, and dials to browsers take longer than it has. In a few, a viewer has twice blamed its own line and asks again as a joiner, or a building's head has never played and asks as one. | [The rules above](#causes-that-a-trace-of-every-failure-found) | TestNoViewerOnAPoorLineLosesToAJoiner, TestNoViewerInACrowdLosesToAJoiner |
| No `sent-away` | 5 of 3,000, four of them beside a free slot. Dozens in a crowd whose servers fail. | In three traces, one of them in a crowd, the free slot was at a relay 1.5 to 4 s late. It refuses a child that is less late, or its trial never ends, and few hear of it. Seed 1000300 had no free slot, and was not traced. | [Three earlier causes](#evictions-beside-a-free-slot) and five later ones were mended. A longer search gained nothing. | TestNoChildIsSentAwayBesideAFreeSlot |
| No `relay-overbooked` | 1 of 3,000, seed 1000368. Schedule 900176 has it on 8 of 32 network seeds. | In 900176, an origin wakes from a pause and grants the requests that waited in its socket. Why it then counts one child fewer than the check was not found. | Ignoring requests that had waited 3 s changed nothing. | TestTheOriginIsNotOverbookedBesideTheSmallPicture |
| Nothing gets worse | Room used is 0.75, and was 0.82. Plain schedule 87 recovers late on 3 of 16 network seeds at 0b1b3777. | The figure leaves out the small picture's upload. In 87, [joiners seem to be held for late viewers](late-recovery.md). | Holding them only while room is tight was not tried. | TestEveryoneIsBackSoonAfterASmallOriginWasThrottled |
| No scenario misses a limit that it met | `weak-first` misses on seeds 1 to 5 at 627a9e84, on 3 of them at 7b36a5ea, and on one at 2801a211. Eighteen other small scenarios met theirs, on one seed each. | Its tree is a level or two deeper, or its joins are slower. The change that began this was not found. | Nothing | TestWeakFirstMeetsAllItsLimits |
| `link-servers-lost` has no violation | It meets its limits on seeds 1 and 2 at 627a9e84, but the console's queue is too low in 3 and 4 readings. | Not traced | Nothing | None yet |
| Less code | The four packages have 5,978 lines at 63bc465b, and had 4,139. | Who may have room is still policy, and the small picture added rules. | [The rules that went](#size) | TestTheRulesForSlotsAreShorterWithTheLedger |
