# Faults of the origin that have no complete fix

All but the last are known issues with a test. This says what was considered, and why it stays. None of the options was built.

## A power cut under a disk that takes no writes

A second that is on no keeper and not on the disk exists only in memory. To keep it, the show would have to wait for the disk or for a keeper, and a failing disk
would then stop the broadcast. To count it, something must outlast the cut. A note written beforehand cannot say how many seconds followed, and none can be
written afterwards. A viewer that is still running knows the last number, but numbers are also used up by seconds that were never shown, and no viewer need be running.

## A list that lacks a file and exits with 0

The keepers in reach look just the same whether the origin was switched off with the other keepers, or goes on with them beyond a cut.
The first is the ordinary state of an old archive, where a link must work while any one keeper runs. So the list says which times it is complete for, and the file is outside them.

## An old copy of origin.key brings back old secrets

The copy is, bit for bit, what a key that never had its secrets replaced would be. Keepers and the other origin [now tell it](bug-old-key-brings-back-secrets.md). To close the time before that, it would have to refuse
its console and its encoder until they answer. Most broadcasts start with no keeper, and a restore in the middle of a show cannot wait for them.

## Decisions on both sides of a split, with wrong clocks

A decision is dated after every one that its origin knew. Two that were made in ignorance of each other have only the clocks to order them.
An origin that stands by takes its time from the other until it restarts.
