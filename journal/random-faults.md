# What random fault schedules found

`umbra-lab random` draws a small crowd, a network and up to seven overlapping faults from a seed. When
it was first run, the tree had no violation and lost no chunk on `totality`, `chaos` or a tenth of
`eclipse`. It failed 132 of the first 1,500 seeds (commit bcacfe9), and lost 3.6% of what was owed.
The generator and its limits have not changed since. A seed replays a failure only on the commit named.

| Seeds | What was seen | Cause | Mend |
| --- | --- | --- | --- |
| 54, 102 | `live`, with a chunk 20 s old | The origin restarted with its clock set back, and the old chunk's time was read on the new clock | Each run's times are read on its own clock, and the last chunk's start is kept on the local one |
| 181, 89 | `source-idle` for 8 s after the source was back | A viewer that was cut off went on believing the last idle mark | A mark counts for 1.7 s |
| 59 | Everyone 6 to 8 s late, 30 s after a throttle of the origin had ended | Its upload grew back by 5% every 2 s, from 1 Mbps towards 60 | A declared upload grows back in accelerating steps, and waits longer after each try that fails |
| 99, 115 | A fifth of the crowd shut out, with room to spare | Late relays refused everyone, so all pressed on the origin, which fed 15 children in 5 s on 8 slots and let none catch up | In the tree's admission |
| 513, 916 (on 150704c) | The whole crowd dark for good | Behind a full modem queue the round trip passed the time after which a dial is repeated. It was then timed from the wrong dial, and every reply came too late to be heeded. At round trips of 400 to 700 ms, 1 viewer of 40 could join | In the tree's search |

The faster recovery has a price when the origin stays throttled. On `totality` with the origin cut to
12 Mbps from 110 s, cuts went from 17 to 51 and moves from 4,977 to 5,745. Neither version lost a
chunk, and lag p99 was 2.61 s before and 2.52 s after.

Variants of `totality` and tests of the parts found three more:

| Input | Before | Cause | After |
| --- | --- | --- | --- |
| 10 ms of jitter and no loss | 573 of 4,225 datagrams sent again | A gap of several datagrams was asked for even after they had come | Under 1% |
| `size_jitter = 0.5` | Every viewer lost a chunk | The origin dropped a chunk in advance, expecting it to be as large as the last | None lost |
| Downloads of 2.5 to 12 Mbps, 300 viewers, two seeds | 156 and 28 chunks lost | Feedback from before a cut in a child's rate caused more cuts | None lost |

## What is left

At commit 9c4ac67, seeds 1 to 10,000 broke no promise. Four of the 9,666 in which capacity allowed
recovery took longer than 15 s: 16.1, 16.9, 18.5 and 21.8 s. In the one that was traced (seed 178), an orphan
was refused as stale for 5 s by one relay after another, while the crowd was 5 to 6 s late.

On an earlier tree (commit f711d2a), the 150 slowest of 1,500 seeds were replayed with other settings.
Two settings that should not matter moved the count over 15 s from 3 to 1, which is the noise. Letting
later relays take joiners, shedding children while room is short, and skipping to live when a viewer
hovers over 5 s late stayed within it. Giving up missing slices at 3.5 s in place of 6.5 s cut the
mean recovery from 4.2 s to 3.4 s, and lost 27% more chunks. None was kept.

## Schedules near the limit

A few seeds recover in 10 to 15 s, so any change can tip one over. To tell a gain from luck, eight such seeds were each
played 12 times, with `--tune Pulse` moved by 50 µs. Seed 105 restarts half the crowd under an origin whose children are all leaves.

| Option | Commit | Seed 105: too slow, mean recovery | All eight: too slow of 96 |
| --- | --- | --- | --- |
| Before | d9e2513 | 2 of 12, 12.6 s | 3 |
| A leaf that is 4 s late may start at live with a newcomer | | 2, 10.1 s | 6 |
| A pleading orphan asks two at once | | 2, 11.4 s | 4 |
| Both, and a child that has all but gone holds up no splice | | 4, 10.3 s | 6 |
| All three, and the origin names its leaves as partners for measuring | 498a610 | 0, 5.7 s | 0 |
| The last two only | 260c916 | 0, 8.4 s | 1 |
| **All but starting at live** | | 0, 8.3 s | 3 |

The first three were guesses. The trace showed the cause: 35 joiners all measured their upload against the origin, which
times one at once. The last three rows differ by little more than chance. Over 40 to 45 seeds of `shortage` they lost chunks after
admission in 2, 1 and 0, so the last was taken. Starting at live gives up chunks for certain, which waiting may save.

## Rates at earlier commits

`umbra-lab random` plays them in the simulator. Their seeds played no part in tuning.

| Schedules | Failed |
| --- | --- |
| 2,000 with the archive, from 100,001, at bd4fb07 | 3. One recovered late, in one a viewer named the wrong parent, and in one a relay took a joiner just after it refused a viewer in need. |
| 1,000 with `--lines`, which adds shortages and difficult lines, from 1,001, at f81be82 | In 2 a viewer lost chunks while a joiner was let in. The 1,000 before them, on which a rule was chosen, had 3. Of all 2,000, 2 had another violation. |

With `--lines`, that is 0.2% of schedules, and 2.2 chunks lost after admission for each 1,000 played.
These runs do not count a wrong figure on the console as a failure. Of the 2,000 schedules with the archive, 39 have one ([causes](counting-people.md)).

Those rates are from before the third release, 9aa19da. The next are at 41a881a5, on seeds from 300,001.

| Schedules | Failed | Chunks lost after admission, for each 1,000 played |
| --- | --- | --- |
| 500 plain | 2. A viewer said "behind" for 3.8 s too long, and a slow `add` ended after the run. | 1.6 |
| 750 with `--backup` | 5. In two a viewer said "behind" for 3 s too long. In one, viewers [played a second again](bugs/repeat-between-far-clocks.md). In one nothing more was archived, because two of four keepers had been caught lying. In one a slow `add` ended after the run. | 1.5 |
| 1,500 with `--lines`, leaving out 300,501 to 301,000 | 12. In 9 a viewer lost chunks while a joiner was let in, in 2 one named the wrong parent, and 1 recovered late. | 3.4 |

Nothing that was archived was lost, and the console never showed more archived than there was. It had some wrong figure in 7, 42 and 5 of them.

With [leases](ledger.md), 12 of 2,500 schedules with `--lines` failed, on seeds from 710,001. In 7 a viewer lost chunks while a joiner was let in, in 3 one named the wrong parent,
1 recovered late, and in 1 a relay had a child too many. The mean room used was 0.818.

All those schedules had only the full picture, as with `--small=false`. The next have both, and up to twice the crowd. The first two rows are 120 schedules each, from seed 5,000, without the archive, at 13eba630.
The last is 300 from seed 920,001 and 300 from seed 930,001, at 0b1b3777.

| Schedules | Failed | Chunks lost after admission, for each 1,000 played |
| --- | --- | --- |
| Plain | 4. In 3 a viewer was not back within 15 s, and 1 had `sent-away`. | 5.8 |
| With a backup origin | 12. In 11 a viewer was not back within 15 s, and 1 had `sent-away`. In one of them a second came in both pictures. | 6.1 |
| With `--lines` | 13. In 10 a viewer lost seconds while a joiner was let in, and 3 had `sent-away`. The console miscounted people in 5, which fails no run. The mean room used was 0.75. | 6.5 |

## After the round of fixes

At 63bc465b, 50 of 3,000 schedules with `--lines` had `lost-to-joiner`, and 5 had `sent-away`. Viewers lost 7.3 chunks after admission for each 1,000 played.
At aeddef61, 21 and 4 of 2,000 fresh ones had them, and viewers lost 6.0. No other kind of violation came.

The aim for seeds 910,401 to 911,250 was half of the dark seconds, and fewer lost chunks. The first was missed. Some of those seeds were traced to find fixes.

| 850 schedules with `--lines` | With `lost-to-joiner` | Full chunks lost after admission | Dark seconds after admission | Room used |
| --- | --- | --- | --- | --- |
| 19e39266 | 16 | 10,871 | 2,061 | 0.753 |
| aeddef61 | 10 | 9,490 | 1,177 | 0.754 |

Five schedules have 716 of those dark seconds: 911175, 910601, 910784, 910729 and 910989. They are not traced, and nor are the violations on the fresh seeds.
The plain schedules and those with `--backup` were not played on fresh seeds at this commit.

Eight cases of `lost-to-joiner` were traced on the way, and had no common cause:

- In two, the joiner came within seconds of a fault, before the victim had told the origin.
- In one, the origin's bound of 30 s on holding joiners had run out.
- In one, an upload of 1.2 Mbps had been measured as 1.5.
- In one, a far relay lost its own parent just after it had taken joiners.
- In two, orphans had filled the victim's parent, which then evicted it or served it late.
- In one, the victim stayed evicted at an origin whose small children [had taken its last slot](bugs/origin-grants-what-it-cannot-keep.md).
