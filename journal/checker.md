# The checker judges timing at the end

The problem: one checker serves the lab, whose observations come late and from many machines, and the
simulator, with up to a million viewers. What a viewer is owed depends on faults up to 8 s in its future.

| Option | Cost |
| --- | --- |
| Judge each chunk 8 s after it is due, with a timer for each viewer | Needs observations in time order, which machines far apart cannot give, and states each rule as a little state machine |
| Keep every observation | 64 bytes or more for a chunk: some 18 GB for a million viewers of `eclipse` |
| **Judge order and bytes at once; keep each chunk's lag in 2 bytes; judge timing at the end** | Under 1 GB for the same run |

At the end each rule is arithmetic on sets of times, such as "over 9 s from live, less paused, less
reported". Only the third was built.

## Its own faults

- The origin's start counted as the end of an outage, so the first three chunks were owed to nobody.
  A hand-built record found it before any run.
- Lags were rounded up to a millisecond and states were not. A viewer that played a fresh chunk and said
  `live` in the same instant seemed to have lied for 0.6 ms. The first mend took a millisecond off every
  play time (commit 493d85a), which loosened the rule by as much. Now both are rounded alike
  (commit bcacfe9), and records on each side of the edge hold it there.

## Readings of the promises

"Over 9 s from live" is taken as the promise's 8 s and the 1 s of grace, not as 9 s and another.
Distance counts from the first byte of the last chunk played. Where two readings were open, the stricter was
taken: a `behind` that was never true is a violation after 3 s, and so is going back in sequence
after a restart.

## A lost file that no run could see

A 72 MB file was deleted by its own holders with every host up, while every run passed. No scenario retired
a keeper, an item's holders were counted across its shelves, and only a violation could fail a run. The
origin's `archived` event now names each shelf's holders. The checker also reads the keepers' disks at the
end (`archived-item-lost`), since a random fetch seldom asks for the one item that is gone.

The product of 09c4f6f, with only that key added to its event, under the new checks:

| Run | Result |
| --- | --- |
| `keepers-leave`, simulated | 2 of the 4 large files lost, 4 of 8 fetches failed |
| `keepers-leave`, real processes on a busy machine | All 4 lost, 8 of 8 fetches failed. One viewer also lost 3 chunks, 5 to 7 s after its partition healed. |
| `hot-file`, simulated | 742 of 1,000 fetches failed; `fetch_s.p99` 120 s |
| Random schedules 1 to 400 | Seeds 1 and 361 lose their large file. A seed takes 1.8 s of CPU on average. |

A holder that retires is not down, or retiring would excuse any loss. But its copy moves to a keeper that
the checker does not know, so each other keeper that is down counts against one retired holder. That can
excuse too much when many keepers are down, and never blames the product for a third failure.

Schedules with a large file were first drawn with up to 2% loss. Seeds 481 and 505 then failed because
the fetch outlasted the simulator's 190 s, and others never archived the file. They now have 0.2% at most.

## What "80% from the named parent" counts

The first reading was 80% of all stream bytes that arrive. It failed 11 of 3,333 random schedules. In the
four that were traced, the viewer named its parent truthfully and got the whole stream from it, while one
candidate after another sent the same slices on trial. Two changes to the product were tried first.

| Option | Result |
| --- | --- |
| Accept a later candidate after each failed trial ("Try accepting a later parent after each failed trial") | 3 of the first 7 seeds still failed |
| Pause for 2 s after 1.8 s of failed trials ("Try pausing trials while the parent still delivers") | 2 of the first 9 still failed, and so did a new one. In seed 1961 a candidate sent on for 2 s after two Byes, which no viewer can prevent. Seed 87 recovered late. |
| Leave out what arrives beyond 1.1 times the stream's rate | None of the 11 fails. A viewer that splits its stream among parents is still found. |

The third option was in use for an hour. It made the test laxer than its definition, and the waste was real, so the
strict test was restored and the product changed. The figures are failures in 10,000 schedules without the archive.

| Change, each on top of the last | Failures |
| --- | --- |
| None | 83 |
| A candidate that is too far behind to be chosen refuses a planned move, and sends nothing | 46 |
| After a failed trial, a viewer whose parent still delivers waits 2.2 s before the next | 8 |
| A Bye is sent twice. An alarm is called off when the parent recovers: each new request had kept it standing. | 9 |
| A viewer may skip to a slice as old as a relay may offer. The checker had also counted five seconds that were not in a row. | 1 of the 15 failing seeds still fails |

## Room that depends on who can reach whom

Safe slots counted only open lines. In `alert-small` 85% of the rush is behind a NAT, so room always seemed short, and nobody
was wrongly queued while 17% of the chunks were lost in the queue.

| Option | Verdict |
| --- | --- |
| Add the slots behind ordinary NATs to the one sum | Not built. It would blame the tree for queueing a viewer behind a symmetric NAT, beside slots that it cannot reach. |
| Count, for each viewer, the slots that it can reach | Not built. Other viewers compete for those slots, some with no alternative and some with many. |
| **Group hosts by reach, and test every set of groups against the slots that can feed it** | Built (a657c91). By Hall's theorem that is exact. The tightest set also gives the maximum flow, which `room_used` needs. |

On the tree of b90d308, `alert-small` then has 8,712 wrongly queued, and `fibre` 530. The flow takes every relay to be fed,
which overstates it where the relays themselves cannot get in. One slot is set aside for the rest of the crowd to hang from the origin, which matters in a crowd of dozens. It leaves out feeding within a home.

More safe slots make room short less often, and `lost-to-joiner` applies only while it is. So that the test loses nothing by
this, room is also short whenever somebody has waited 5 s.

## Crowding in a tree where somebody always leaves

The test for a viewer that its parent's new child crowded out was off for 23 s around any relay's departure, anywhere. With a thousand
viewers that is always. It now stays as it was while nothing happens. Otherwise it asks for evidence that the line was overfull and that
the trouble did not reach it; [the scenarios page](../docs/scenarios.md#what-the-checker-holds-a-run-to) lists the conditions.

On 667 `--lines` schedules of b90d308's tree, the old checker found `lost-to-joiner` in 40 and the new one in 41. Those crowds are
small, so they were seldom excused. In `few-liars`, where the test had been off throughout, it now finds viewers that were crowded out.

| b90d308's tree, seeds 1 to 2,000 of `random --lines` | |
| --- | --- |
| Schedules with `lost-to-joiner`, and with other violations | 107, 10 |
| Chunks played, and lost after admission | 3,161,995, 25,652 |
| Mean `room_used` | 0.784 |

## What only real processes showed

| Runs in which an admitted viewer lost a chunk, of 20 | b90d308 | b421e19, with permits | d34e4f0 |
| --- | --- | --- | --- |
| `shared-lines` | 6 | 3 | 0 |
| `operator-player` | 17 | 9 | 1, overloaded |

Of each set of 20, eight runs were overloaded at b90d308, and two or three later. The simulator lost nothing in 40 runs with permits. Tracing each peer's figure for its
upload showed the cause: relays took random loss for a household's upload, and gave up nine tenths of their line. With that rule off, three seeds lost nothing.

`nat-rush` had a join p99 of 31.5 s at b90d308, 4.0 s at b421e19 and 3.2 s at d34e4f0. Half of the slow joiners at b421e19 were behind a symmetric NAT.
A first try on ten machines was too overloaded to use.

## Showing that old video cannot pass for live

The fault `delay` holds back the origin's proofs of the time, and relays the stream as late. To see whether `bad-entries` could
notice a breach, the viewer was changed to believe a proof as of its arrival. No run failed: a joiner in a crowd always gets an honest proof first.
So TestOldVideoWithAsOldAProofOfTheTimeIsNeverLive gives a viewer nobody but the rogue. The changed viewer passed that too, because it had
forgotten its old questions. With that memory lengthened as well, it played 23 stale chunks as live, and the test failed as it should.
