# Decisions that no origin can miss

**The problem.** An origin trusted a credential because it had heard of no revocation. Three things showed it. With two origins parted and three keepers on each side,
`revoke` exited with 0 and the station added a file on the other side. A snapshot from before the first keeper let a revoked station in. An old `origin.key` brought back a leaked token.

**The rule.** The keepers that are told and the keepers that are asked must overlap. Both halves are in `internal/archive/registrar/quorums.go`.

- An origin that may have missed something asks three hosts that it knew before. One is enough if it then knows of at most two others.
- The origin that decides tells all hosts but two. Each of those two must have known three of the told, so that it sends an asker on to them.
- Where nobody can be asked, the operator vouches.

The first half keeps a parted origin with three new keepers from accepting the station. The second makes the command exit with 1 in a split of three against three. Neither does the other's job.

## Options

These were compared by argument, and only the last was built.

| Option | Why not |
| --- | --- |
| Exit with 1 whenever the other origin was not told | Every decision after a takeover would fail, though all keepers have it. It does nothing for a rollback. |
| Majorities on both sides | `revoke` would pass with up to half of the keepers off. But an origin that loses most of its keepers would then refuse the stations in mid-eclipse, with three hosts up. |
| Count untold keepers together only if they fell silent together | Three that stopped at different times can start again on the far side. |
| Grants that expire | Stations in the field would need new files, and a wrong clock would undo it. |
| Tell all but two, and ask three | Chosen. Adding needs three hosts anyway. |

**What it costs.** With three or more keepers off, `revoke` exits with 1, which is the usual state of a large archive at night. The station is still refused, and the message says what could undo that.
`withdraw` and `mark` pay this only while the other origin is silent. An origin that is parted makes three or four small calls before each entry of a station.

**What is not covered.** Keepers that were forgotten, or that the deciding origin never heard of, are not counted among the untold. A keeper is assumed to learn of a newcomer within one tick.
A restarted origin takes the other origin's word, even if that one has just been restored from it.

## Secrets

Refusing every encoder after a restore had been rejected, since a show cannot wait. It need not. The origin prints a token for this run, takes the old secrets from loopback,
and one click admits them from elsewhere. A plain restart does not hold them, so a snapshot of the whole disk still brings old secrets back until a keeper answers.
Holding them at every start would leave an origin that restarts unattended, with no keeper, without a picture.

## Wrong guesses

- Keeping the disk's whole check open for a disk that knew no keeper would have made mirrors wait after any restart during setting up. Only its grants are held now.
- A keeper's age was read after the calls, and its silence before them. A call that timed out after 4 s thus made three newcomers look older than the dead keeper, and the command exited with 0. Both are now taken at one instant.
- A station's wait was counted in 60 rounds. With dead keepers each round took a timeout, so it is now a deadline.

**Tests.** TestNoDecisionIsCalledSureWhileTheOtherOriginMayHaveThreeKeepers, TestAPartedOriginKeepsARevokedStationOutAmongNewKeepers, TestRevokeIsNotSureWhileAnEarlierKeeperKnowsNoneOfThoseTold,
TestASnapshotFromBeforeAllKeepersKeepsARevokedStationOut and TestAnOlderCopyOfTheKeyBringsBackNoSecretThatWasReplaced.
