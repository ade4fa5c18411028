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

## Decisions on both sides of a split, with wrong clocks

A decision is dated after every one that its origin knew. Two that were made in ignorance of each other have only the clocks to order them.
An origin that stands by takes its time from the other until it restarts.

The stream itself was tried on real processes of the lab's build, with the backup's clock an hour ahead or behind. A split and its healing cost nothing. If the backup was also restarted during the split, the other side's viewers
lost one second at the healing, which they reported as a gap, and the export had every second once.

## Two runs that each add a version of a name

Neither entry knows of the other, so only clocks could order them. TestVersionsFromRunsThatDidNotKnowEachOtherAreMarked has a run whose clock is an hour slow, and nothing in its entry shows that.
Trusting the dates would give the older bytes the name, with exit 0. So `get` fetches both and exits with 1, and one more `add` settles it.
