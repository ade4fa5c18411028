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

## Wrong turns

- The first fix for the short chunk required close dates in one of two cases. The other case still gave the two chunks one position, and the cut dropped one.
- The first rule for old archives took any run's last chunk for a short twin at its place. That dropped the last second of a fork. It now also needs the chunks before to be twins.
- Chunks were first taken to last one second. During a long exposure, another telescope's unaired seconds then looked like a hole, and would have been archived and replayed.
- Prints alone did not stop a viewer from going back. One that had just joined had no twin for the older second that came first. A viewer now holds another clock's chunks until that run has told the time.
- Late seconds were first placed by their dates. With one feed 1 to 5 s behind and breaks in it, 6 of 700 random schedules then had a wrong replay. Their record now names the chunk that they follow.
- A chunk first counted as signed from its first byte. An origin that stood by in the middle of one never archived it, which a run with real processes showed in two outages of four.
- A new run that heard of the old counts before its first chunk leapt at every takeover. It now goes on from the other origin's counts first.
- Markers first moved as soon as the clock was set. After the show's end no chunk carries the correction, so they moved away from their seconds. They now move only while the show is live.

## What stays unknown

- If two origins cut one stream at different pictures, a viewer that changes between them at a keyframe can see part of a second again. Dropping that chunk would cost all up to the next keyframe.
- If a virtual machine is paused and none of its clocks shows that, the later setting of its clock looks like a correction, and moves the dates from before the pause too.
- The HLS replay can change origins only at a keyframe. It passes over a second that fills a hole in the middle of a group of pictures, while `export` has it.
