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
| Depositing | A start repeats the known stretches for the chunks on the disk. | A chunk is saved just before its release. If word of the end came in between, it stayed on the disk, and the next start archived it. |
| Sending | An origin that hears of an end late forgets its slices up to the reopening, and so does each relay that gets its bulletin. | Viewers who had been cut off too fetched them when they came back. |
| Playing | A viewer plays nothing that another run made while the stream said "ended". | An origin that wakes, takes over on old news and is then heard hands out its backlog about 0.2 s before it learns of the end. |

## Wrong guesses

The first three changes passed both outside scripts, and looked complete. A longer script under random faults then failed once, and reading the code for a cause gave the fourth.
The simulator had never ended a show. Once it did, its third seed had 36 viewers play a second from off air, which gave the last. Three joiners still did after that, because they had the end from a bulletin and no slice.
The long script still failed in two of seven runs. The record of one showed a chunk that was archived 80 s late, just after a restart, which gave the fifth.

## Keepers on the far side

All of this stops a chunk before its entry is signed. With three keepers and the encoder on the side of the origin that was cut off, it deposited every second at once, and the export had 11 s from off air that no viewer had seen.
The ends are in the log, so readers now apply the same rule to unseen chunks. In the same outage, the export then ended with the second in which the show was ended.
The origin could have withdrawn those entries instead, but only if it survives to hear of the end.

## The origin that hears late names its chunks

The rules above guessed whether a chunk had had an audience, and kept it if so. Fresh seeds of `random --backup` showed that the guess cannot be made: a child that is heard may play nothing, and after a restart nothing says who watched.
But the origin that hears late knows exactly what it has signed. It now records that as a decision: the stretch, its own clock's dates for it, and its last chunk.
Its spool, the archive's readers and the bulletins all use that one record, whoever watched. The last chunk bounds it, so it cannot hide a chunk that a slicer has judged knowingly.

| Seeds | Cause | Change |
| --- | --- | --- |
| 564 | The stretch was dated on a clock an hour ahead of the chunks'. | An end names its clock, and each origin converts it by the beacons. Shifting by the latest beacon alone is wrong if its sender has already taken the other clock. |
| 564, after that | The deposit had begun before word came, and its next try signed the entry. | Each try asks again. |
| 2178 | An origin that had never signed left the end's clock without telling of it. | It tells of that clock too. |
| 1119, 1608, 2091, 2106 | A chunk that nobody played counted as watched. | The record replaces the guess. |
| 1734 | A later decision at the origin that had not heard replaced the end, and the stretch was forgotten. Pressing "end" at both origins does that too. | The origin that had the end keeps its stretch. |
| 2163, 3099, 3198 | A restarted origin did not tell its archive of the stretches again. It skipped that if it knew of no backup, and the simulator dropped the call. | It always repeats what it has missed, and the simulator passes that on. |
| 3438 | An origin woke with an old end, and its own last slice then overruled the reopening for good. | Its own slice counts as no news. |
| 429, 1083, 1476 | A viewer without a place said "ended" for too long. One unanswered question cost it another pause of about 10 s, and an answer with offers has no bulletin. | It repeats the question for 2 s, and asks for the signed time after such an answer. |

Naming the chunks in bulletins was expected to protect returning viewers by itself. It did not: on a connection that had survived, they played the backlog 70 ms after the line came back, and before any bulletin.
It works together with forgetting the slices. The record takes the place of two keepers in a bulletin, because the largest reply had 2 bytes to spare.

The price is that an end pressed by mistake at a backup that is cut off takes those minutes out of the replay, though the audience saw them. What keepers took can still be fetched by name. What still waited for keepers is deleted.

## An origin that never hears

Naming its chunks needs the origin to come back with its disk, in the process that signed them. Three additions remove most of that need.

| Case | Change |
| --- | --- |
| It never hears, or loses its disk | Each chunk's record has the last end that its origin knew. Readers leave out a chunk that was begun during a stretch which it did not know. The date alone would also drop a slow camera's seconds, which the slicer has kept knowingly. |
| The end falls within a chunk (seed 10365) | The origin that ends the show records that it could not tell the other. Dropping every such chunk would lose the last short one of each show that is ended promptly. |
| It is restarted before it hears, and the clocks differ (seed 5562) | It keeps its last eight clocks on disk, each with its lead over the computer's. |

The simulator now has the [log of decisions](decision-log.md), and makes its replay with the readers' own filter. With the log alone, seeds 1494, 1602, 1734, 2241 and 5892 pass.
The checker no longer excuses a decision that three keepers had before its disk was lost, and it fails a replay that has a second from off air, whoever watched it.
That showed a viewer going back to "ended" on a bulletin from before its newest slice (seed 270). In seeds 5613 and 7872 a queued viewer's question fell into an outage, so it now keeps asking for 10 s.
In seed 11391 a backup ended the show before it followed any clock, so nobody could place that end. It now names its own.
In seed 11172 the show ended for good: an origin that had missed the reopening lost its disk, and its viewers showed it the old end. A decision that the other origin has not had now outranks what that one was shown.

At c068851f, seeds 13001 to 14000 played no second twice or from off air, and lost none that was archived. Two replays had one or two seconds from off air (13686, 13701).
In both, the process that dated the end died before its clock met the other origin's. Its successor has that clock on disk, and now compares it with the other origin's in a decision of the kind `end-clock`.
The other origin keeps what it had released when it heard of the end, and names those chunks once it can place it. Seed 13686 also needed that for each clock of the process, since the backup had changed clocks meanwhile.
With only this change on c068851f, both seeds pass.

Two other ways were weighed and not built. A meeting in the chunks' records would also decide twins, order and corrections of dates, so a computer that was set between two processes would spoil the whole replay.
Leaving out every chunk whose date falls into the stretch, on any clock, would drop a whole earlier run once a clock has been set back.

## An end that cannot be placed is named

The cases that were left had one cause: the reader had no sure comparison of two clocks, and answered as if it had. It kept everything if there was none, and believed one that was made across a restart.
Now such chunks are sorted by their dates, which is right whenever both clocks are, and all of them are named. `export` then exits with 1.

| Option | Why not |
| --- | --- |
| Leave out every chunk in doubt | If both origins fail in turn and the show is ended after a restart, the backup's whole part would leave the replay. |
| Doubt every chunk on a clock that has not met the end's | Each show whose only origin was restarted would exit with 1. |

So doubt needs the word of the origin that ended the show that it could not tell the other, or a comparison that is marked as assumed. Two proofs clear a chunk: the origin that ended the show had seen its number, or had itself been on air later by a clock that they share.
An origin used to delete waiting chunks on an assumed comparison. It now sets them aside.

On real programs that was not enough. The origin that had ended the show came back, viewers showed it the other's later slices, and it took those for a reopening. The end then left the log's stretches, and about 20 s from off air were exported with no word.
A running origin already ignored such slices while the other had not been told. Recalling that at a start was not enough, and went too far in one case:

| Case | With the recall at a start |
| --- | --- |
| Either origin has lost its disk, and gets the end from keepers | It reopened the show. On real programs, 23 s from off air were played and exported, with exit status 0. |
| The origin fails before it has noticed that the other is gone | It reopened the show, since nothing said that the other had not been told. |
| The origin reopens the show with the backup off, and then starts on an old disk | It ignored its own later slices, and stayed ended. |

So the decisions now say it. Each end comes with an `end/heard` that names the origin which alone knows of it, and the other origin clears that name when it follows the end. Until then, none of that origin's slices shows a reopening.
An origin that has lost its disk is still on air until keepers have answered.

A small chunk begins with the last 43 ms of the sound before it, because AAC frames overlap. Encoding each chunk's sound alone clicks at every join, and looking ahead would leak at the other end.
So whoever refuses a full chunk now refuses the next small one too. That costs one more second, and only after an end that was heard late.

The checker excused every omission after a lost reopening. It no longer does. Reading the rule for unseen chunks showed that it would have dropped those after such a reopening, so a chunk's own record of the reopening now counts.

## An end's date is not its version

Seed 21321 of `random --backup` kept a second from off air in the replay. An origin restarted with its clock an hour behind, was shown a slice of the other origin, and then ended the show.
One number was both the end's version and its date. The version had to outrank that slice, so the date became the other clock's, under this clock's name. An earlier decision from a clock that is ahead did the same.

Converting the slice's date would not do, because the two clocks need not have met. So the version is raised as before, and the value now says by how much. Readers compare a chunk's last known end with the version, and its date with the date.
A reopening had a like fault. After a step of the clock by an hour, a stretch of 2 s lasted an hour or a nanosecond. It is now dated on the end's clock if the two have met.

If they have not, nobody can know its length: 2 s off air with the second clock an hour ahead leaves the same records as an hour and 2 s with both right.
But readers took the guess for a fact. With that clock behind, the chunks that an origin had named as off air came back into the replay with no note. With it ahead, that origin's seconds from after the reopening left it.
The stretch now says that its length is a guess, and keeps the clock of its start. A chunk is named if its origin had not heard of the end and made it afterwards, or if it was signed after the reopening and may have been made before.
Naming all of them would make `export` exit with 1 after many an ordinary `--reopen`. So the stretch also says whether both origins had heard of the end by then, in which case all that they named is off air, whatever the length.
An origin still answers a sender by the guess. The sender keeps a copy of what is not wanted, and readers name what was taken.

## Two ends in a row

The show was ended at one origin, which then died. The other started, learned from a viewer that it had ended but not when, and so gave a sender no answer for that time.
A second press of "end" there made the time look settled, and 11 s from between the two ends were exported with exit status 0. Readers kept them because their record named a later end, which was taken as proof that the origin knew the earlier one.
The time around a slice that shows a missing end now stays undated until that end comes, whatever is decided later. Readers also compare each late second's start with every stretch, which covers an origin that no viewer has told.

## Viewers carry the end

"Until their origin hears of it" hid a case in which a program could do better. If only the line between the origins was down, and no keeper reached both, an end at the backup never arrived, though every viewer could have brought it.

An origin that misses the other now asks its own children to call both, as it does before a hand-back. An origin with an unconfirmed end answers each call with a beacon, and the viewer passes that on. It needs no new message.
The beacon cannot be shown to be fresh, so only its decisions count. They have versions, as those from keepers have. In the test, the other origin has the end within 1.5 s, where it never had it before.

| Option | Why not |
| --- | --- |
| Give the beacon to the peers that the origin is connected to (not built) | A backup that has lost its parent may have none. |
| Count these callers as peers that reach the origin, as other callers are | When a split healed, the rival seemed to have the whole audience, and the first origin sent its own viewers 6 s again. |

## What no program can know

An origin that hears nothing from the other cannot tell a split with an end behind it from a dead backup. If it stopped showing, repairing or archiving in the first case, it would have to in the second, and a backup would make the show less safe.
So its viewers go on watching, and so does one who reaches it before word does. An entry that it has signed cannot be unsigned, and may be confirmed after the origins have met (apparently seed 1734). Only the readers can leave it out.
For that viewer, take two histories. In one, the backup ends the show while it can send nothing. In the other, it dies at that moment. The viewer and the first origin get the same datagrams in both until word crosses, so they do the same in both.
In the second, the viewer is owed the seconds that it has missed, within 8 s. So it plays them in the first too. Holding them back would only help if word came within that time, and a split can last longer.
In the same way, an origin that has the end cannot tell whether the other has reopened the show or has never heard of that end. Both sign the same slices. It stays ended until a beacon or a keeper tells it (seed 3438), and the checker still reports that.
A reopening at an origin that dies before it has told anybody leaves the show ended (seed 13431). That origin could send nothing and never came back. Its console now warns while the other origin has not confirmed an end or a reopening.

If the two clocks never met and the origin never hears, a reader has only two sets of dates. A run that was on air before the end with its clock ahead has the same entries as one that was off air with a right clock. A clock that is set between two processes likewise leaves the same disk as a longer or shorter stop. So the reader names both.

A viewer said "ended" for 3.5 s too long in seed 8540 with the small picture. Its origin had not heard of the reopening, and then quit. The viewer had exactly the messages that it gets when a show is ended and its origin is switched off, where "ended" must stand for good.
Any other word, even "unknown", would be wrong at the end of every ordinary show, and would take back the end of its players' playlists. It can only ask the other origin, which it did after 5 s. Nothing proves that it must wait so long, so that delay counts as a bug.
The seed no longer shows it. In one schedule that was written for the case, all 25 viewers left "ended" within 2 s of the other origin's return.
In 72 more, with 15 or 18 viewers, the small picture and outages of 2.6 to 15 s, the last viewer needed up to 3.5 s. The backup tells nobody until it has taken over, and viewers further down hear of it as the tree forms again. This is not fixed.
The "behind" of seed 7361 was no such limit. A joiner had a chunk of a run that died before it told the time, and played it as an hour old. It now waits for the next run.

The checker excuses a decision only if its disk was lost before the other origin or three keepers had it. Seconds from off air are not owed to the archive, since they must not be in it.

## What a silent partner leaves open

An origin cannot tell a partner that is switched off from one that is cut off.
Take two runs that are the same up to a split. In one the first origin then dies, and in the other its operator ends the show. The backup's side gets the very same packets in both, and so does a viewer who joins it.
A takeover demands that they play in the first, so they play in the second too, for as long as the split lasts. Only the replay can be put right afterwards.

These changes were weighed, and not built.

| Change | Why not |
| --- | --- |
| Stop the show while the partner is silent, in case it was ended there | Every takeover would stop the show. |
| Tell viewers "unsure" in place of "ended" while the partner is silent | The backup is switched off after every show, so "ended" would never last. Viewers would also need a new state. |
| Answer an error to an end that the partner has not confirmed | The end is in effect, and a script at the surviving origin must be able to make it. `/status` and the console say that it is unconfirmed instead. |
| Let a logged reopening outrank viewers who show a later "ended" (schedule 70197) | An origin with no disk sees the same if the show was ended again and no keeper was told. It would then broadcast from off air. |

Schedule 70197 was for a time taken for a regression, from 10 s of "ended" to 43 s. A sweep prints only a run's first violation. At 19e39266 that one lasts 10.00 s, and the third 42.90 s, which is the rest of the run.
With `--small=false` the first lasts 42.90 s, both there and at 6cb96352.
