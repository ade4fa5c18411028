# A joiner gets in while liars pass one viewer along

**Open.** The simulator's checker found it as `lost-to-joiner`, which breaks promise 4. It showed after the changes to a full tree and to rushes had dealt tight crowds anew.

**Test.** TestFewLiarsLetNoJoinerPassAViewer expects one such violation on seed 14, and fails on a second.

| Commit | Seeds of `few-liars` | Those that show it | Chunks lost after admission, by seed |
| --- | --- | --- | --- |
| aeea2c38 | 13 to 24 | None | 14: 4, 22: 11, 24: 3 |
| aeea2c38 | 1 to 12 | 3 | 3: 6, 12: 4 |
| 2e4d58a4 | 13 to 24 | 14 | 14: 47, 22: 8 |
| 2e4d58a4 | 1 to 12, without 7 | None | 1: 2, 2: 4, 12: 4 |

Seed 14 loses more than the 15 chunks that the search for any loss allows, so its test has a bound of 50. The search now allows no violation. One such seed cannot tell whether the tree got worse.
Its viewer, process 540, has only liars as parents from 85 s until the origin takes it at 120 s. From 107.6 s on it takes the liar 740 three times, twice on an introducer's permit.

## The trace

This is from when the bug was found. Seed 3 no longer shows it at 2e4d58a4.

```sh
umbra-lab sim scenarios/few-liars.toml --seed 3 --trace 878 --trace-from 60 --trace-to 86
```

Process 878 is a leaf. Its parent, 880, is one of the peers that begin at 60 s to claim slots which they cannot feed.

| Second | What happens |
| --- | --- |
| 70.6 | 880 asks it to leave. It is 2.5 s late. |
| 71.6 | It takes the liar 654, which gets about one datagram in ten through. |
| 72.8 | It takes the honest 835, which keeps it steady at 4 s late, and asks it to leave at 75.9 s. |
| 77.6 | It leaves 835 for the liar 890, on that peer's answer alone. |
| 78.2 | The honest 124 takes it as a viewer in need, and asks it to leave at 78.7 s. |
| 79.2 | It takes 654 again, 6 s after that peer failed it. |
| 79.6 | The honest 59 takes it, and asks it to leave at 80.6 s. |
| 80.9 | 1085 honours the permit of the joiner 994, which brings no room. It is admitted at 81.3 s. |
| 81.7 | 878, now 5.3 s late, leaves 59 for the liar 856. It loses the chunks from 77 s on. |
| 83.8 | It first tells the origin that it has found no place. |

## Causes

- A leaf whose parent is not healthy adopts a candidate with no trial (`Finder.Answered`). A parent counts as slow while the viewer is late, even if it delivers. So the viewer gave up three honest parents for liars, which always say yes.
- Each new parent ends the search, so the viewer is seldom an orphan for long enough to tell the origin. Its word came after the joiner was in.
- An earlier word would not have helped. In a crowd, the origin holds joiners back only after 16 words (`NeedyWords`), since somebody there is always searching.

## Attempts

Both ask for a trial before a viewer leaves a parent that is only slow. They differ in how many parents must have sent it data but no next slice in the last 20 s.

| Such parents | Seed 3: violations | Seed 3: chunks lost after admission | Random schedules 1 to 60 that play as before | Their seconds lost after admission | Kept |
| --- | --- | --- | --- | --- | --- |
| No change | 1 | 6 | | 659 | |
| One | 0 | 3 | 54 | 659 | No |
| Two | 1 | 6 | 59 | 659 | No |

The first deals the run anew, so its gain on one seed may be chance. It also changes one random schedule in ten, and does nothing to hold joiners back. Judge it on many seeds of `few-liars` and `sagging-relays` before keeping it.

## Did the tree get worse?

With `small_mbps = 0.3`, seed 7 loses 0.143% after admission at 32825817, against a limit of 0.1%. That is an expected failure of TestClaimsAboutPlacesHoldWithBothPictures.
We guessed that the tree had got worse, because introducers hand out liars' permits unchecked since c586a026. The runs below do not bear that out. **Both builds miss the limit on some seeds, and seed 7 is now one of them.**

The tables give the chunks lost after admission. The limit is about 94.

| Ten liars, both pictures. Seed: | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | Sum | Over the limit | `lost-to-joiner` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aeea2c38 | 66 | 58 | 172 | 113 | 59 | 130 | 15 | 45 | 45 | 0 | 17 | 191 | 911 | 4 | 45 |
| 32825817 | 50 | 83 | 72 | 83 | 8 | 19 | 134 | 77 | 0 | 4 | 37 | 95 | 662 | 2 | 39 |
| With no liars | 0 | | 0 | | | | 0 | | | | | | | 0 | 0 |
| Introducers know the liars | 61 | 84 | 66 | 106 | 0 | | 47 | | | | | | | 1 | 21 |
| Trial before leaving (e73a599a) | 43 | 54 | 11 | 42 | 35 | 73 | 90 | 145 | 0 | 0 | 13 | 61 | 567 | 1 | 33 |
| That, and on narrow lines too | 80 | 58 | 44 | 47 | 45 | | 77 | | | | | | | 0 | 16 |

The last four rows are changes to 32825817, which loses 430 on the six seeds of the short rows. "Introducers know the liars" drops each guest's offer that has the lab's boast in it.
No real check could do better, and it still loses 364.

With one picture, each build loses chunks on 5 of seeds 1 to 24, and has a violation on one. Only the size of seed 14's loss stands out, and that is 8 if introducers know the liars. More liars give more losses to compare:

| Thirty liars, one picture. Seed: | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Sum | `lost-to-joiner` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aeea2c38 | 37 | 43 | 26 | 17 | 26 | 9 | 30 | 69 | 257 | 3 |
| 32825817 | 3 | 43 | 10 | 17 | 176 | 35 | 72 | 14 | 370 | 10 |
| Introducers know the liars | 40 | 45 | 8 | 42 | 35 | 108 | 19 | 3 | 300 | 10 |

The medians are 28 and 26. The newer build's worst seed is worse and it has more violations, so eight seeds do not rule out a smaller regression with one picture. The violations do not come from introducers.

## Why viewers move to liars

These count the moves to a peer that claimed the boast's 32 slots, at 32825817.

| | Seed 7, both pictures | Seed 14, one picture |
| --- | --- | --- |
| All | 227 | 172 |
| On an introducer's permit | 24 | 40 |
| With no trial | 154 | 115 |
| Of those, from a parent that was slow or stuck | 103 | 86 |
| Of those, from a healthy parent | 22 | 17 |

A viewer leaves a healthy parent with no trial only if it takes its own line to be narrow. The scenario has no narrow line, so those viewers are wrong about that.

```sh
umbra-lab sim both.toml --trace 980 --trace-from 94 --trace-to 125    # few-liars with small_mbps = 0.3
```

| Second | What happens |
| --- | --- |
| 100.6 | 980 is 3 s late under the honest 1117, which still delivers. It leaves for the liar 906, on that peer's answer alone. |
| 101.0 | It begins to ask two entry peers for the small picture. They answer none of its 13 questions. |
| 101.8 | The honest 1134 takes it as a viewer in need, and asks it to leave at 103.5 s. Others refuse it, and name liars among their places. |
| 106.8 | It has no parent. |
| 107.3 | It asks the origin for the small picture, and plays that from 108.0 s on. |
| 107.9 | The joiner 700 is admitted. |
| 111.5 | It takes the liar 152, and drops it a second later. |

## A trial before leaving was not kept

e73a599a has a leaf try a candidate unless its parent is silent or gone, and a65bccf5 reverts it. It loses 14% less to liars, which is within chance, and still misses the limit on one seed.
In `compare --lines --runs 40` only one seed plays alike. Viewers are dark for 1.18 times as long (1.00 to 1.38), and two seeds have a `lost-to-joiner` where none had.

No rule was found that acts only on a peer which has been caught. To a viewer, a liar looks like an honest relay that is overbooked. What is left to try:

- Keep a viewer's old slot for it until the new parent has delivered for some seconds. That makes a wrong move cheap, and needs no trial.
- Find out why viewers on wide lines take them to be narrow. Our untested guess is the queue at a parent's uplink.
- Find out why the entry peers did not answer for the small picture.
