# Admission in a standing shortage

## The problem

In `crowd-small`, two thirds of 8,000 viewers wait for the full picture all through the show. In a shortage only the origin admitted, and everybody who waited kept asking it.
Without the schools, 6bcf5b6d left 34% of the seconds dark. The first picture had a p99 of 124 s, viewers asked 570,000 questions, and the origin's control traffic reached 7.6 Mbps.
[The small picture's tree](small-picture.md) has the trace. All figures here are simulated, on seed 1 unless they say otherwise.

## How a waiter gets a place

| Option | Verdict |
| --- | --- |
| Waiters keep asking, entry peers as well as the origin | Measured below, as "no waitlist". Each question costs a browser a handshake. |
| The bulletin names the wait at which one may ask | Not built. Those whose turn it is still pay a handshake to ask, and the bar must follow the supply with a delay of seconds. |
| A relay gives a free slot to its own small child | Not built. It would save a dial of about 2 s. But new relays have the free slots and the newest children, so the last to come would be served first. |
| **Four figures for each class go up the small tree, and permits come down it** | Chosen. A node compares only its own children, and the origin's work depends on the slots that come free, not on the queue. |

A summary has space for about ten batches of permits. That bounds what reaches the origin, and a relay offers the rest to its own small subtree.
Relays so sent 7% of the openings at 8,000 viewers, and 28% at 24,000. Order is only kept within that subtree.

**The reserve is counted in slots, not in permits at the origin.** A slot takes about 3 s to be reported, offered and dialled, so over a hundred are free at any moment, and an orphan may take any of them.
Holding permits back as well left up to 220 more idle. A class with room beyond its reserve is therefore *in surplus*, and none of its permits are held.

## What each change gains by itself

Each row turns one thing off at 408335eb. The scenario is the first 70 s of `crowd-small`, without schools or faults. Each is one run, and a point of loss or half a second is chance.

| Turned off | Not at full quality | Dark seconds | First picture p99 | Origin's control peak | Overhead |
| --- | --- | --- | --- | --- | --- |
| Nothing | 57.3% | 0 | 5.3 s | 1.3 Mbps | 24.2% |
| The waitlist | 60.1% | 38 | 8.9 s | 5.8 Mbps | 30.5% |
| The surplus, and with it the three shared permits | 58.5% | 0 | 4.8 s | 1.7 Mbps | 24.2% |
| Guests in proportion to upload | 59.4% | 13 | 6.6 s | 1.9 Mbps | 24.6% |
| Fewer searches for a standby | 57.2% | 1 | 5.1 s | 2.0 Mbps | 25.4% |
| Asking for an open relay after 3.3 s | 56.7% | 1 | 5.4 s | 1.5 Mbps | 24.0% |

The three shared permits and the question for an open relay show no gain here. They were chosen while the faults below still hid their effect, and on runs in which servers fail.
Turn them off on the whole scenario, and delete them if nothing changes.

## What kept the first picture slow

With the waitlist alone, 1% was dark and the p99 was 28 s. The first guess was a lack of small slots. A log of each slow join showed other causes.

| Seen | Cause | Change |
| --- | --- | --- |
| Open programs refused 73,000 handshakes in a minute. | A server introduced as few relays as a home on 1 Mbps did. | A joiner stays with the entry peer that timed it, and both its nodes use that introducer. Dials that timed out for a small place fell from 310 to 47. |
| At three times the size, the link's six servers refused millions. | The change above gave them every guest. | An open peer takes guests by its upload, less its joiners. |
| There were ten dials for a standby for each viewer in a minute. | Hardly any relay in a full tree can promise a slot. | A leaf tries once with each parent. |
| Servers sent joiners on, beside 1,400 free slots. | They had passed their permits to the origin, and would not lend what they had passed. | Desks of the small tree share batches, and restock from their parent. With the last change, questions fell from 13,500 to 6,400. |
| Relays refused 3,000 joiners while they offered free slots. | One late child closed a whole server. | That rule no longer applies to the small picture. Together with the question for an open relay, the p99 fell from 11.9 to 5.5 s. |
| In `crowd-lab`, joiners had a parent and did not play. | The origin held them for a late viewer, 15 s after a brief shortage. | No hold while the small tree is in surplus. The p99 fell from 6.1 to 4.0 s. |

Preferring shallow relays with many free slots made every desk choose the same few. A lot in proportion to the free slots replaced it.

## What broke when nobody asked

- An origin whose children all vanish keeps their slots until a question shows that its line works. None came, so it kept them for good. Its small children now show that too.
- Openings came from the relay with the most permits, so one unreachable relay took them all. A relay that nobody has come to now goes last.
- A viewer that changed pictures was *unheard* in one tree and counted in the other. The two counts are now added before that is judged.

The second queue for addresses that join many times kept schools dark beside free room, so it is off when there is a small picture. Nothing replaces it.

One replacement has been tried. A waiter whose directory counts over `ManyJoins` screens at its address reports its wait divided by their number, in `standing.figures`. TestAnAddressThatJoinsManyTimesLeavesOthersATurn then no longer fails.
It is not taken yet, because it has been run on nothing else. The origin opens its reserve by the same figure, so a carrier's viewers could wait beside free room. A changed program would still lie about its wait.

## Two scenarios without a small picture

The guess was that both had the cause above. Neither did.

- **`origin-sags`** lost 0.12% on seed 1. Under a sagging origin every child counts as late, so every relay refused joiners. That rule now stops at 2,000 peers unless room is short. Seeds 1 to 3 then lost 0, 0.007% and 0.0005%.
- **`link-servers-lost`** lost 0.6%, with a median join of 6.6 s. A joiner waited 2.3 s for the dead servers as entry peers, and 3 s more for them as directories of neighbours. It now waits once, and seeds 1 to 3 lose 0.027%, 0.032% and 0.030%.

## What is left

These are runs of the whole `crowd-small`, at ebf305b6 except for the fourth row, which is at e1276fe0.

| Run | Not at full quality | Dark | First picture p99 | Origin's control peak | Violations |
| --- | --- | --- | --- | --- | --- |
| Seed 1 | 61.9% | 0.006% | 5.98 s | 3.5 Mbps | 1 |
| Seed 2 | 64.6% | 0.03% | 7.97 s | 3.5 Mbps | 0 |
| Seed 3 | 62.1% | 0.002% | 5.83 s | 2.9 Mbps | 0 |
| Three times the size, with 6 of the 18 servers in the link | 62.3% | 0.22% | 13.96 s | 11.2 Mbps | 29 |
| The same with 16 in the link | 62.2% | 0.04% | 8.25 s | 6.7 Mbps | 3 |

**The tree fills as well at three times the size, but the origin's peak is not flat.** Waiters cost it nothing. Joiners and orphans that the link's servers do not answer still turn to it,
and so do the counts of those without a parent, and each browser costs it a handshake. In the fourth row, the link's servers refused 1.3 million tries at one.

By arithmetic, a million viewers bring about 10,000 browsers a second at the peak. Sixteen servers with four cores each start 12,800 handshakes a second, and 8,500 once a third have failed. So that crowd needs more entry peers than its link names.

**Slots behind symmetric NATs are still mostly unused.** Only open viewers can reach them. Filling them could add about 128 full viewers in `crowd-small`, or 1.6 points, but each such relay needs an open slot, which the small picture lacks.

**The rules did not shrink.** The origin's queue is still needed for a broadcast with no small picture, so `admission` grew from 1,059 lines to 1,240, and `waitlist` adds 120.
