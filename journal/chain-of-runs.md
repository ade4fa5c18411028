# Runs form a signed chain

## The problem

The replay joined two origins' runs with one cut, and chose it by a score over prints and dates. Whatever lay on the wrong side of the cut was dropped. Tests from outside found the results:
a second that was played and archived was not in the replay, a hole in one run was not filled from the other, and a clip that the backup played again was taken for an overlap.
Gateways each lifted their own numbers, and so disagreed after a split or a restore. A second that only the origin which stood by had received was never archived.

## The decision

Each chunk's signature covers a small record: the chunk that its run continues, the clocks that the run has met, a correction of its own clock, and its counts for gateways.
One package merges runs by those records. [The manual](../docs/chain.md) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| Where the record lives | A box in the chunk's bytes, a catalogue record for each run, or the signed header | The header. Bytes of `POST /source` are opaque, and a record of its own is lost with the origin's disk, while keepers salvage headers. It costs 24 to 31 bytes a chunk, and about 14 more for each meeting. |
| How often | Once at the start of a run, or in every chunk | Every chunk. The first one is the likeliest to be missing. |
| Telling a short chunk from the next second | A signed mark "short", or a print of the first picture with a count | The print. At a cut, the origin learns that a chunk was short only after it has signed it. |
| A fork | Follow one side and exit with 1, or keep both | Keep both, one after the other. The replay in a player has no exit status. |
| A second that only the standby has | Take over, send it to the other origin, or sign it in a run of its own | A run of its own. A takeover moves the whole audience for one second, and the other origin would need a free number in the past. Seconds that a sender delivers late can take the same way. |
| Counts for a restored origin | In every slice's header, or in the chunk's, sent with a viewer's question | The chunk's. Viewers store proofs of slices, so their format would have needed a migration. Questions are padded, so it costs no bytes. |
| A clock that is set | Step the live clock at once, or sign a correction | A correction. A step restarts the relay's timers and its connections. |

## What each change gains by itself

| Change | Before | After |
| --- | --- | --- |
| Dates must agree before a last chunk counts as short (b53cf61e) | One of 8 seconds left out, where the backup's feed had missed one | 8 of 8 |
| Merging in place of one cut | 5 of 6 seconds, with holes in both runs | 6 of 6 |
| Twins only between runs that have met or overlap | 9 of 13 seconds, with a clip played again | 13 of 13, with a note |
| The record of a meeting | Two clocks an hour apart gave a stretch twice | Once if the origins ever meet, and otherwise twice with a note |
| Prints of a viewer's last eight chunks, and waiting for a new clock's time | A viewer repeated seconds within 50 seeds of one schedule with wrong clocks | None in those 50 |
| The standby archives what only it got | The second was lost, and nothing said so | It is in the replay, and viewers get a gap |

The simulator now makes the replay at the end of every run with keepers, and fails if that lacks an archived second, or goes back where it has no note.

| Run | Result |
| --- | --- |
| `random --backup`, seeds 1 to 500 at 622e6ea2 and 501 to 1,000 at 3aa308fd | No viewer played a second twice, nothing archived was lost, and no replay failed that check. Seven schedules failed otherwise: in four the last viewer needed 17 to 18 s (105, 834, 863, 945), one left two files unarchived (775), and two archived a second from off air (564, 813). |
| The same, seeds 1 to 300, against 2801a211 | 1,737 chunks lost after admission, against 1,912 |
| `sim failover`, seeds 1 to 3, at 3aa308fd | None of 157,000 chunks lost in any |

## What could not be deleted

The guess was that the record would replace the rivalry between two acting origins, and the measuring of how much later one feed is. It does not. A record says how runs fit together afterwards.
Those rules decide who acts and what was on air, at the time. Each was switched off, and the tests of `internal/tree` were run:

| Switched off | Result |
| --- | --- |
| Rivalry: an outranked origin always stands by | After an outage of the first origin's site of 1.5 to 5 s, viewers outside lose 1 to 6 s, where they lose none with it. A backup with no source displaces an origin that has one. |
| `skew.go`: the later feed is not dated back | With a feed that is 2 to 7 s later, a takeover loses that many seconds. Video from off air is signed. |

Both could go once a sender gives each second one identity and one date at both origins. The automatic hand-back stays too, since an operator who is not at the console would leave the show on the weaker line.

What did go: the scored cut and its guesses (`playsAgain`, `clockOffset`, `leastTwins`); the slicer's own copy of its last chunks and its second way of signing them again, since a run that moves above a rival
now succeeds itself from the takeover's buffer; and the cause "both origins were standing by", since the other origin now counts as a witness.

| Lines, and numeric constants | At 2801a211 | After these changes |
| --- | --- | --- |
| Who acts, without the decisions | 1,721 and 37 | 1,995 and 38 |
| The takeover's part of the slicer | 631 and 12 | 691 and 12 |
| Reading the runs as one show | 331 and 7 | 845 and 14 |
| Counts for gateways | 369 and 13 | 553 and 19 |
| In all | 3,052 and 69 | 4,084 and 83 |
| Causes of a takeover | 7 | 6 |

So the causes went down, and **the code grew**. The aim of a smaller failover was missed. The growth is what the old code did not do at all: merging, notes, records, leaps and late seconds.
The failover did leave package `tree`, and reaches it only through `roles.go`.

### A second attempt

Fifteen more rules were switched off, one at a time. The tests of two origins in `internal/tree`, and those of the failover and the slicer, were run for each.

| Switched off | Tests that fail | Outcome |
| --- | --- | --- |
| Signing chunks again back to a keyframe | 0 | **Deleted.** The replay now changes runs at any picture. |
| The causes "is stopping", "viewers do not reach it" and "has no source" | 1, 1 and 5 | Kept |
| Relief for a small backup | 0, but twelve pauses in the simulator then cost 162 chunks in place of none | Kept |
| The automatic hand-back | 6 | Kept. It has about 60 lines and 3 constants. A click needs the same safe moment, a control and a button, which is about as much, and changes what the last release promised. |
| Waiting until both cut alike; counting past a cut; finding a chunk before a pause; a takeover that only waited | 1, 1, 1 and 2 | Kept |
| Holding a short chunk; keeping the show from a rival that has no source | 4 and 2 | Kept |
| Learning an end from viewers | 6 | Kept. The log replaces it only where there are keepers. |
| Waiting for a rival's leap; a side with under a tenth counts as unseen | 0 | Kept, since the manual promises both. These tests do not guard them. |

So one rule and 6 lines went, while the fixes below added more. The record tells readers what happened. Nearly all the rules decide what happens, and each saves viewers some seconds.

| | At 2801a211 | With the chain | At f14ad1f8 |
| --- | --- | --- | --- |
| Runs: lines | 3,052 | 4,084 | 4,383, and 158 more for joining pictures in the replay and the splicer |
| Runs: constants | 69 | 83 | 86 |
| Decisions: lines | 1,673 | 2,582 | 2,663 |
| Causes of a takeover | 7 | 6 | 6 |

It has grown again since, with a sender's late seconds and with ends on clocks that never met. No third attempt at deleting rules was made, and the constants were not counted again. There are still six causes.

| Lines without tests | At 2801a211 | At f14ad1f8 | At 0b1b3777 |
| --- | --- | --- | --- |
| `tree/failover`, or the files that moved there | 1,940 | 2,370 | 2,649 |
| `stream/chain` | Not counted | 1,004 | 1,255 |
| `tree/decision` | Not counted | 386 | 525 |

## Runs that are cut at different pictures

ffmpeg fed two origins under random faults, with a keyframe every 0.7, 1.5, 2 or 2.5 s, and each picture of the export and the replay was compared with those sent.
The guess was that trimming an overlap in the splicer would do. With that alone, the export at 0.7 s still went back four times in one run, and three of those had no note.

| Change | What it closed |
| --- | --- |
| The splicer and the replay go on at the first picture whose checksum continues theirs | A second filled in between keyframes, and a chunk that begins some pictures early |
| Pictures are counted on from a twin, and a chunk that its neighbours cover is left out | Two of those four |
| A late second is left out where the show has no hole. Its place is also found behind a short chunk that a longer one replaced. | An origin that had been cut off took its own cut of a second for one that the other had missed. |
| The replay passes over a run's first chunks until one joins | It lacked up to 1.5 s that the export had, in three places of two runs. |
| A takeover that finds no place archives the second before its first | The pictures between the other origin's last short chunk and the new run |

Dropping pictures that the splicer has already written would have been shorter. It has no dates, so it would also drop a clip that is played again.

### Runs that share no cut

Counting needs one twin. Without it, 5 s of a show were exported as 7.7 s, with a fork. The catalogue cannot tell that from two telescopes.

| Option | Verdict |
| --- | --- |
| Sign a byte for each picture | It would make a browser's list of the show four times as large, and do nothing for stored archives. Not built. |
| Sign the picture with the lowest hash, and its place | That costs three bytes, but by calculation links only about seven in eight overlaps of 1.5 s. Not built. |
| Let each player drop pictures that it has had | Export, the playlist and the page would each need the rule, and the dates. Not built. |
| **Let the chain read a few chunks** | Chosen. A shared picture then does what a twin does. It costs two fetches if the feeds are level, and 11 at a true fork. |

The first version failed a random test when one feed was 1.2 s later. Origins measure that lateness by their twins, so here the dates keep it, and the check of counts against dates must allow for it.

## A clock that is set forward

A paused virtual machine and a clock that was wrong from the start give the origin the same readings of all its clocks. Only the outside differs: peers close their connections after 7 s, and a live source breaks off or has a backlog.
So a step forward reaches back only to the last moment that no connection to another computer spans, or with no such connection, to the source's last break.

If there was such a moment, no program can tell the two cases apart. "Paused for an hour, and the encoder connected again" and "an hour behind, and the encoder was restarted" bring the same bytes at the same readings.
The origin then leaves the earlier dates as they were signed. It cannot notice a pause at all if the encoder and every peer were paused with it.

## Seeds that were traced

These are seeds of `umbra-lab replay --backup` at 6bcf5b6d.

| Seeds | Cause | Change |
| --- | --- | --- |
| 2124, 5613 | A clock was set back by 45 s, so its run seemed to overlap an earlier one, and was woven into it. | A run that knew of the other comes after it, unless they share pictures. |
| 7866 | A viewer that was frozen for 9 s played a second again, from another clock's slices in its socket. | It waits for a new clock's time from that clock's first slice, not from its own last chunk. |
| 300446 with `--seed 42`, later | A joiner dated its first chunk by the other origin's clock, an hour off. | It takes such a chunk to be fresh when it looks for repeats. |
| 11337, later | A clock that was set back numbered a run between two that belong together. | A run stays with the one that it continues. |
| 2355, 1752 | Two of four keepers had been caught cheating, so only two hosts counted. | The checker was wrong. It now leaves out keepers that did cheat and were caught. |
| 2538 | An origin with 6 Mbps was working off a backlog. All was archived in a longer run. | None |
| 4080 | A checkpoint covered entries that were not archived yet, and the report that names those was from before a freeze. | At first only heads that were known at the last report counted, which did not help an origin that had heard no report. Now the checkpoint itself names those entries, and both that rule and the list in the report are gone. |
| 2505, 2547 | They no longer failed. | None |

Seeds 21182 and 21255 reported an overbooked origin at 884df82a. In both, the origin had told a child to search for another parent, was frozen, and took an orphan as it woke.
The checker forgets such an order unless it is repeated within half a second, which a frozen process cannot do, and so counted the child as staying. The origin's own ledger had it as leaving.
Both seeds pass if the checker leaves the pause out of that half second. That change has had no review, and is not in the checker.

## Wrong turns

- The first fix for the short chunk required close dates in one of two cases. The other case still gave the two chunks one position, and the cut dropped one.
- The first rule for old archives took any run's last chunk for a short twin at its place. That dropped the last second of a fork. It now also needs the chunks before to be twins.
- Chunks were first taken to last one second. During a long exposure, another telescope's unaired seconds then looked like a hole, and would have been archived and replayed.
- Prints alone did not stop a viewer from going back. One that had just joined had no twin for the older second that came first. A viewer now holds another clock's chunks until that run has told the time.
- Late seconds were first placed by their dates. With one feed 1 to 5 s behind and breaks in it, 6 of 700 random schedules then had a wrong replay. Their record now names the chunk that they follow.
- A chunk first counted as signed from its first byte. An origin that stood by in the middle of one never archived it, which a run with real processes showed in two outages of four.
- A new run that heard of the old counts before its first chunk leapt at every takeover. It now goes on from the other origin's counts first.
- Markers first moved as soon as the clock was set. After the show's end no chunk carries the correction, so they moved away from their seconds. They now move only while the show is live.

## A source that loops

After a takeover during a loop of 4 to 10 s, viewers were 9 to 12 s late for good, even with one encoder for both origins. The cause was not the encoders' different starts, as first thought.
The dead origin's last prints stayed in the list, each new round matched them, and the measured skew grew to its bound.
A second that the source has had within 18 s now measures no skew, and is matched only at about the same date. With loops of 1 to 12 s at every offset, viewers were then 1 s from live.
Until a loop has come round once, an encoder that started later looks like a later feed, and viewers wait that long at a takeover.

## What stays unknown

- If two origins cut one stream at different pictures, `/played` and a gateway leave out the chunk that overlaps, since both pass on whole signed chunks. A trimmed segment would follow a signed break with no keyframe, so players would skip it anyway. Each second of a title card can look like such an overlap: with a keyframe every 10 frames, `/played` had only gaps after a takeover. So a chunk that repeats its own first picture is kept, and the leaving out stops after as many pictures as the last chunk had.
- If such runs share no cut, and their dates differ by over 8 s or their chunks cannot be fetched, the replay keeps both as a fork.
