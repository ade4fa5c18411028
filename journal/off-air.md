# A second is off air if any of its pictures was made between an end and a reopening

## The problem

The show was ended at one origin while the other was cut off or frozen. With ffmpeg, the export then had 34 pictures from off air for each outage.
The slicer knew only the ends that it had carried out itself, and the archive had a rule of its own, which looked at a chunk's first picture.

## The design

`offair.Stretch.Touches` is the rule, and the merged decisions give the stretches. It is asked wherever a second can still be held back.

| Where | Change | What it closes |
| --- | --- | --- |
| Signing | The slicer gets all stretches whenever the decisions change, and judges again what it has not released. | A frozen origin's backlog, from a time off air that is over when it wakes |
| Signing | A run outranks another only once their decisions agree. | The last 6.5 s were signed again on the first beacon, which has no decisions. Seven of eight timings of the test leaked. |
| Depositing | A chunk waits up to 2 s for the other origin's word, once keepers answer again. | A race between the first deposit and the first beacon |
| Depositing | A chunk is unseen if it ended after a viewer was last heard. | The flag is set when a chunk begins, and allows 1.5 s of silence, so an outage's first chunks counted as seen. |
| Depositing | A start repeats the known stretches for the chunks on the disk. | A chunk is saved just before its release. If word of the end came in between, it stayed on the disk, and the next start archived it. |
| Sending | An origin that hears of an end late, with nobody watching, forgets its slices up to the reopening. | Viewers who had been cut off too fetched them when they came back. |
| Playing | A viewer plays nothing that another run made while the stream said "ended". | An origin that wakes, takes over on old news and is then heard hands out its backlog about 0.2 s before it learns of the end. |

## Wrong guesses

The first three changes passed both outside scripts, and looked complete. A longer script under random faults then failed once, and reading the code for a cause gave the fourth.
The simulator had never ended a show. Once it did, its third seed had 36 viewers play a second from off air, which gave the last. Three joiners still did after that, because they had the end from a bulletin and no slice.
The long script still failed in two of seven runs. The record of one showed a chunk that was archived 80 s late, just after a restart, which gave the fifth.

## Keepers on the far side

All of this stops a chunk before its entry is signed. With three keepers and the encoder on the side of the origin that was cut off, it deposited every second at once, and the export had 11 s from off air that no viewer had seen.
The ends are in the log, so readers now apply the same rule to unseen chunks. In the same outage, the export then ended with the second in which the show was ended.
The origin could have withdrawn those entries instead, but only if it survives to hear of the end.

## What is kept on purpose

An origin on the far side of a split cannot know of an end, and its viewers go on watching. What they were shown stays in the archive, apart from the last second before word came.
Dropping everything that touches a stretch would be simpler, but an end pressed by mistake at a backup that is cut off would then delete a show that the whole audience had seen.
An entry that keepers already hold stays on their disks too. The checker excuses these two cases, and an end or a reopening that was lost with a disk before the origins met.
In two of 100 schedules with an end, such a loss left viewers saying "ended", once for good. The simulator has no [log of decisions](decision-log.md), so it cannot show how often keepers would prevent that.
