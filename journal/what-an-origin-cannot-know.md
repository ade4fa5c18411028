# Faults of the origin that have no complete fix

All but the one on decisions are known issues with a test. This says what was considered, and why it stays.

## A power cut under a disk that takes no writes

A second that is on no keeper and not on the disk exists only in memory, so no design can keep it through a power cut. The only way out is not to show it, and the show is promised to go on
when the disk fails. [Viewers that return](bugs/power-cut-loss-not-counted.md) now let the origin count such seconds. Without one it cannot: the disk is, bit for bit, that of an origin
whose power failed at the moment when its writes stopped.

## A list that lacks a file and exits with 0

The keepers in reach look just the same whether the origin was switched off with the other keepers, or goes on with them beyond a cut.
The first is the ordinary state of an old archive, where a link must work while any one keeper runs. So the list says which times it is complete for, and the file is outside them.

A rule was built that fails only the suspicious case: keepers call themselves uninformed while three hosts that fell silent together with the origin have not returned. The list that lacked the file then exited with 1.
But so did every list after an event whose origin and three keepers were switched off together, which is the same to those that remain. TestAListWorksOnceTheOriginAndSomeKeepersAreGoneForGood
and TestKeepersCutOffFromTheOriginAnswerAsOfTheirLastCheckpoint failed, so the rule was dropped. A last checkpoint at a clean stop would not save it: an origin may crash, or start again among other keepers.

## An old copy of origin.key brings back old secrets

The copy is, bit for bit, what a key that never had its secrets replaced would be. Keepers and the other origin [now tell it](bugs/old-key-brings-back-secrets.md). For the time before that, it
[holds the secrets back](sure-decisions.md#secrets). Only a snapshot of the whole disk, with every peer silent, has no complete fix.

## A rollback that looks like a restart

**Claim.** No program both comes back from a plain restart without its operator, and is right in the three cases of the table.

**Proof.** What an origin does follows from its disk, its computer's memory and clock, and the messages that it gets. Take two histories that agree until a time T, when the origin stops.
Let W be the peers that will answer it at its next start, at a time S.

- In the first, nothing happens between T and S.
- In the second, the key is used between T and S on another disk, or on this one, which is then rolled back. That run archives a file, revokes a station and replaces the stream key.
  No message passes between W and that run or its keepers, and those are off at S.

Every peer in W gets the same messages in both, so it is in the same state at S, and gives the same answers. The disk and the clock are the same. So is the memory, as the table shows.
The origin therefore does the same in both. If it ever confirms its list, admits the station or takes the key in the first, it does so in the second, where that is wrong.

| The second history | The first, which it equals | The computer's memory |
| --- | --- | --- |
| A snapshot, and peers that were on but cut off | A power cut, with those peers on | Just booted in both |
| A move and a move back, or a snapshot from before the upgrade, and keepers that were off | All programs are stopped and started, or upgraded | Untouched, or just booted, in both |
| Replaced secrets, and no peer that answers | A power cut, with all peers off | Just booted in both |

**Why refusing is no way out.** A refusal in the second history is a refusal in the first, and no later message ends it, since the keepers that know may never return. So only a person could end it.
After each plain restart the origin would then shut out its encoder, its stations and its mirrors until somebody came. The promises say that they hold while processes crash and restart,
and that viewers play again within 5 s. Refusing only the console's controls would gain nothing, since the same token can send the picture, and it would keep the operator from ending the show.
Nor would even that price close the kind. A snapshot that has the computer's memory equals a pause, and a second origin on the same key beyond a cut equals no fault at all.

**Why the other run cannot prevent it.** It cannot reach W, and must not stop archiving for that, since W may be gone for good and the frames cannot be made again. It can only say so, which `revoke` does by exiting with 1.

Lists, editions and the closing [do refuse now](any-start-may-be-old.md) in most of these cases, since the show does not depend on them.

**Where refusing is possible, umbra refuses:** on a copy, on a disk that a note or a checkpoint shows to be behind, after a boot that no peer watched, and after [a break of over a day](boot-note.md#a-day-is-the-longest-that-anybody-can-answer-for).
The day is a choice, and no part of the proof. It is what lets an operator switch off for the night. An upgrade was excused at any age, until [a later design](only-a-brief-break.md) let no break of over 30 s pass for lists.

## Viewers of an origin that missed a reopening

An origin has ended the show, and is cut off. The other reopens it, tells the keepers, and fails. The first then loses its disk, and its viewers show it slices that say "ended" and are later than the reopening.

In a second history the operator presses "End" once more at the first origin, after that reopening and while it is still cut off. A repeated end changes no slice, so the viewers and the keepers hold the same bytes in both.
The restored origin must therefore act alike. Going on air would broadcast after the operator's last word in the second history, so it stays ended, which one press undoes.

This proves it only for today's slices. One that named the version of its end would part the two. That changes what every viewer parses and saves as proof, and was not built for a fault that needs a split and the loss of both origins.

## Decisions on both sides of a split, with wrong clocks

A decision is dated after every one that its origin knew. Two that were made in ignorance of each other have only the clocks to order them.
An origin that stands by takes its time from the other until it restarts.

The stream itself was tried on real processes of the lab's build, with the backup's clock an hour ahead or behind. A split and its healing cost nothing. If the backup was also restarted during the split, the other side's viewers
lost one second at the healing, which they reported as a gap, and the export had every second once.

## Two runs that each add a version of a name

Neither entry knows of the other, so only clocks could order them. TestVersionsFromRunsThatDidNotKnowEachOtherAreMarked has a run whose clock is an hour slow, and nothing in its entry shows that.
Trusting the dates would give the older bytes the name, with exit 0. So `get` fetches both and exits with 1, and one more `add` settles it.
