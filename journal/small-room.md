# One upload for both pictures

## The problem

[The small picture's tree](small-picture.md) first had a fixed share of each peer's upload, with a pacer and a ledger of its own.
In `crowd-small` that left 42% of the seconds dark, and the two shares together could pass `--max-upload`.
Nobody may be moved down for a joiner, so a slot that goes to the full picture is gone for minutes. Small room has to be kept before the crowd comes.

All figures are single runs of the simulator. "Lost" is the share of seconds that were not at full quality, and its limit in `crowd-small` is 64%.

## The design

The two nodes of a peer share one uplink, pacer, measurement, NAT and ledger. Only the *free* room is divided: the full picture's joiners get the whole slots,
less a share that the bulletin asks for, and the small picture's joiners get the rest. The origin steers that share by the free small slots that the summaries count.

| Option | Why not |
| --- | --- |
| Both trees offer all free room, and the origin closes the full one when small room is low | Small joiners would take a piece of every whole slot. Not built. |
| The bulletin gives the chance that a *free* slot goes to the small picture | A rush empties a server in 4 s, before a new figure can come. Not built. |
| The origin computes the share from the audience's upload, with no feedback | It cannot know which relays will respond. Not built. |

## Where the small room comes from

These are on seed 1 at 3eccd7c5. In the first two rows the origin keeps a quarter, and a patch that was not committed replaces the share.

| Source | Lost | Dark | First picture, p99 | Violations |
| --- | --- | --- | --- | --- |
| A fixed half at servers, by itself | 56.7% | 44% | 122 s | 21 |
| Every peer's remainder, by itself | 59.7% | 20% | 115 s | 1 |
| **Remainders first, and then a steered share of whole slots** | 62.1% | 0.003% | 5.9 s | 0 |
| The same without the refuge | 61.3% | 0.006% | 6.0 s | 1 |

Remainders cost almost no full places, but most are in browsers. A quarter of the crowd can be fed only by open hosts, which end up giving nearly all their upload.

## What each change gained

Each pair is a run before and a run after. Others were changing admission at the same time, so only large differences mean much.

| Change | Before | After |
| --- | --- | --- |
| The reserve counts joiners that wait with no picture. Without that, it sees no growth, because nobody gets in. | About 2,300 on the small picture at 110 s | About 5,100 |
| Small orphans take no free whole slot unless they are in need, and a class no longer keeps room that another class lacks. The spare share also fell from 8% to 6%. | 66.6% lost | 61.0% lost |
| A refuge at the link's servers, and a spare share of 12% | 93 chunks lost after admission on wide lines, 1.1% dark | 16, and 0.14% |
| A server always keeps a tenth (`crowd` at 0.15) | 238 joiners dark for 10 s as the full tree filled | 46 |
| A child that leaves an open host gets a permit of its own (one server of 350 Mbps) | 153 small slots free at open hosts | 249 |
| A tab keeps no more whole slots than its 20 children can fill (tabs on fibre) | 199 at full quality | 245 |
| A downlink is judged by both pictures' bytes (22 schedules with lines of 2.6 Mbps) | 8 with a violation, 386 lost after admission | 3, and 206 |

## How much to keep

| Spare share, for most and for those who need open hosts | Lost, seeds 1 to 3 | First picture p99 | Dark on seed 2 |
| --- | --- | --- | --- |
| 6% and 20% | 61.1%, 63.8%, 62.2% | 6.4, 11.6, 7.8 s | 0.10% |
| **14% and 25%** | 62.6%, 64.6%, 62.8% | 5.5, 6.2, 6.2 s | 0.003% |

Seed 2 draws the least upload, and no setting that was tried meets both of its limits. The larger reserve was chosen, because a picture matters more than its quality.
The upload that is still unused is behind symmetric NATs: about 500 whole slots, which only the 130 open programs could take.

At 9af46764, apart from two changes to counts and the screen, seed 1 met every limit. Seed 2 lost 64.6% and had a first picture p99 of 6.8 s.
Seed 3 met the limits, but one child was sent away while a slot was free elsewhere. No seed had over 0.007% dark. The run in the table's last row had two `lost-to-joiner` on seed 1, as the servers vanished.

## Other crowds

These have 300 to 1,300 viewers, and a third of their servers vanish. They were played just before 2807d062, and none had a violation.

| Crowd | Dark |
| --- | --- |
| No servers | 0.003% |
| 300 viewers | 0.05 to 0.4% |
| Relays first, and then only phones | 0.3 to 0.6% |
| All come in 15 s | 0.7 to 1.3% |
| 400 phones before any relay | 1.6 to 2.4% |

The ranges are over two or three versions of the forecast. Expecting a rush without upload to last a minute gained no more than chance does here.
Those who come first take the open hosts' full slots, and no forecast knows how many will follow.

## Where the room lies idle

`crowd` lost 0.636 of its seconds, and its limit is 0.63.
These are single runs on seed 1 near 884df82a, with the servers' upload divided among six servers. None of the changes was kept.

| Scale | Change | Lost | Dark seconds | First picture p99 |
| --- | --- | --- | --- | --- |
| 0.04 | None | 0.606 | 1 | 5.15 |
| | `LeastRemainder=1` | 0.607 | 1 | 5.31 |
| | `SmallSpare=0.05` | 0.603 | 130 | 6.28 |
| | `StrictSpare=0.12,StrictAhead=8s` | 0.604 | 1,033 | 9.81 |
| | `SafeCost=1.11` | 0.601 | 15 | 5.71 |
| 0.12 | None | 0.616 | 15 | 4.91 |
| | `SmallSpare=0.05` | 0.611 | 55 | 5.40 |
| | That and `LeastRemainder=1` | 0.613 | 36 | 5.32 |

No setting gains over about 0.005, and each delays first pictures.

A patch that was not committed summed up every peer's slots. This is second 180 at scale 0.04.

- Behind symmetric NATs, 234 of 251 full slots are unused. 121 of those 132 relays have no full picture themselves.
- Behind ordinary NATs, 212 of 2,337 full slots and 715 of 3,865 small ones are unused.
- At open viewers, 572 of 1,342 small slots are unused.

## Putting idle room to use

The same kind of patch was then run at scale 0.15. At second 180, with about 26,000 viewers, this much was idle:

| Where | Idle | Why |
| --- | --- | --- |
| Behind symmetric NATs | 986 full slots | Such a relay needs a place at an open host, and waited for one behind thousands of phones. The 27 that had one were full. |
| Behind ordinary NATs | 878 full slots | A free slot takes 2 to 3 s to be reported, offered and dialled. About half of all grants were moves, and each move frees another slot. |
| The same | 3,456 small slots | That is the spare, which also grew faster than the crowd. |

Each of these rows is one change by itself, at 7b36a5ea. It is one run of `crowd --scale 0.1`, cut off at 145 s and so without the rush or faults.
Differences of 0.002 may be chance.

| Change | Lost | First picture p99 | Kept |
| --- | --- | --- | --- |
| None | 0.5549 | 5.01 | |
| Relays behind symmetric NATs go first in the waitlist, from four slots up | 0.5496 | 5.23 | Yes, from five slots up |
| Subtrees of under eight do not climb, unless they have many slots | 0.5497 | 5.16 | Yes, for under 16 viewers and slots together |
| Only leaves do not climb | 0.5533 | 5.40 | No |
| A relay that fills its upload to the brim does so for both pictures, and from two leaves up | 0.5522 | 5.00 | No. It spends headroom, and the lag's p99 rose by 0.16 s. |
| Weak relays give up their whole slots to the small picture before strong ones | 0.5532 | 5.04 | No |

These are whole runs of `crowd --scale 0.15` on seed 1. "Both rules" are the two that were kept. The extra spare was 6% of the small picture's viewers beyond 4,000, and its removal was not run by itself.

| Changes | Lost | Room used | Dark seconds | First picture p99 |
| --- | --- | --- | --- | --- |
| None | 0.6237 | 0.715 | 14 | 5.24 |
| Both rules, and no extra spare | 0.6102 | 0.741 | 26 | 5.50 |
| **That, and a joiner turns to an open relay after 2.9 s in place of 3.3** | 0.6108 | 0.745 | 38 | 5.20 |
| The second row, with the brim and weak relays first | 0.6080 | 0.744 | 23 | 5.27 |
| The second row, with the brim, 2.7 s and `SmallSpare=0.07` | 0.6031 | 0.753 | 112 | 6.09 |
| The second row, but small branches climb in the small tree, and heads of branches also offer the permits that they have passed up | 0.6065 | 0.746 | 55 | 5.41 |

The second, fourth and fifth rows drew the line for climbing at eight viewers. The last row is the next thing to try on more seeds.

Nothing was chosen on `crowd-small`. With both rules and no extra spare, seeds 2 and 3 lost 0.628 and 0.612, and had a first picture p99 of 5.37 and 5.40 s. Near e0543867 they had lost 0.639 and 0.620.
Seed 1 fell from 0.615 to 0.603 at 1251ba6c, with one `lost-to-joiner`. It had none at 63bc465b.
At a7310e08, seeds 2 and 3 lost 0.626 and 0.610, with 5.28 and 5.31 s and no violation. The search and the counts had changed too by then.

The whole of `crowd`, on which nothing was chosen, then lost 0.620 at 4218356f, with no violation and 0.727 of the room used. It met all its limits.
The price beside 11609b08 is a first picture p99 of 5.68 s for 5.24, and 0.007% of seconds dark for 0.003%. A million had 5.67 s before these rules, so it may now miss the 6 s.

A quarter of the room is still unused. Only open viewers can reach a symmetric NAT, and they are 1.6% of this crowd, so most of those slots can never be filled.

## Wrong guesses

- Slow phones were thought to hold hundreds of full slots while they tried them. They held six.
- Relays cut their upload figures 1,200 times in a run. The guess was that filling the remainder leaves no margin. In fact the small node's datagrams bypassed the shared pacer, and mending that left 65.
- A relay with a narrow downlink was made to leave the small tree at once. That sent its children away without a search, so it was undone.
- Letting a late child keep joiners off its relay is right for the full picture. A server always has a late one among its hundreds of small children, so that rule refused thousands of joiners.

## What is left

- With both pictures, 5 of the first 150 schedules of `random --lines` had `lost-to-joiner` at 0d93aef8. With one picture it is about 1 in 300. In four of the five, the viewer's downlink of 2.6 Mbps was carrying both.
- The counts are peers' words. A liar can make the reserve too large or too small, and only the queue's part is bounded.
- The largest run was `crowd` at 0.15 for its first 135 s, with 0.001% dark. It ended before any server failed.
