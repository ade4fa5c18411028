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

## The other origin as a witness

At first a restarted origin took the other's word. Three tests showed a revoked station adding files at both origins after one rollback, with the keepers that knew off.
In two, a new backup filled its empty disk from the snapshot, and then confirmed it. In the third, the backup had been cut off during the revocation.

Now an origin reports that its own disk is unchecked, and its word then counts for nothing. Otherwise it counts like one earlier keeper, so it is enough only while at most two hosts are silent.
The origin that stands by therefore asks the keepers too. An origin whose partner has come back unchecked or empty goes on asking the keepers before each file, as it does in a split.

One attempt failed. Every restored origin held earlier grants if the other was unchecked. With both rolled back, TestASplitAudienceGoesOnAndMeetsAgain then refused its station for good, though all keepers were up.
Only an empty disk now takes over the hold, and only from an origin that knew too few keepers to ask.
A slow run showed one more hole: the empty disk excused keepers that had left before the last checkpoint, though the snapshot had signed that one. It now waits for them while the other origin is unchecked.

The hold was also taken over too often. When both origins lost their disks, the slower one reported that it knew too few keepers, and the other then refused the stations until the operator vouched, though all keepers were up.
But an empty disk has no history of its own to be wrong about. It no longer reports that, and a restart in mid-recovery no longer makes it count as a copy (TestABackupOnAnEmptyDiskMakesTheOtherOriginHoldNoStation).

Two cases stayed open at first, and [a later design](boot-note.md) closed the second and most of the first. A program could close both by refusing, so there is no proof for them, only a price:

| After a rollback, the only witnesses | What closing it costs |
| --- | --- |
| A backup that was cut off before the first keeper came | A `vouch` after any restart of either origin before it has keepers |
| Keepers that the origin had forgotten when it revoked | `revoke` never exits with 0 once three keepers have left for good, or a `vouch` whenever everything was off for a day |

## Secrets

Refusing every encoder after a restore had been rejected, since a show cannot wait. It need not. The origin prints a token for this run, at first took the old secrets from loopback,
and one click admits them. At first a plain restart did not hold them at all. A snapshot of the whole disk then took a replaced token in its first request, with three keepers up that knew better.
One request is enough to end the broadcast.

| At a start on the origin's own disk | Result |
| --- | --- |
| Take the secrets at once | Wrong after any rollback, for as long as the peers need to answer |
| Refuse them until a peer answers | ffmpeg exits when it is refused, so every restart would need somebody at the encoder |
| Keep callers waiting until a peer answers, without a limit | With every peer off, or none yet, a power cut ends the show until the operator comes |
| Keep them waiting for 2 s at most | Chosen. A disk that knew no peer does not wait. |

**Why no program can close the rest.** Take two histories. In one the power fails, and the origin starts again unattended while no peer answers. In the other a snapshot was taken at that instant,
the stream key was replaced later, and the snapshot is started while no peer answers. The disk is the same bit for bit, the computer has just booted in both, and an encoder sends the same bytes.
A program must therefore act alike in both. If it refuses, the first history breaks the promise that viewers play again within 5 s of a restarted origin's stream. If it accepts, the second takes a replaced key.
So refusing is possible here, but only by giving up a promise after one common fault, to guard against three rare things together: a leak, a rollback and silent peers. It stays [a limit](what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart).

The proof holds for the token too, since `POST /source` feeds a show with it. Refusing only the other controls until a peer answers was weighed again, and not built.
It would leave the picture open to the same leak. It would also keep the operator from ending the show on an open console, after any power cut with the peers off.
What could be closed [has been](bugs/old-secrets-from-own-computer.md): callers on the origin's own computer now wait for those 2 s as well.

## Wrong guesses

- Keeping the disk's whole check open for a disk that knew no keeper would have made mirrors wait after any restart during setting up. Only its grants are held now.
- A keeper's age was read after the calls, and its silence before them. A call that timed out after 4 s thus made three newcomers look older than the dead keeper, and the command exited with 0. Both are now taken at one instant.
- A station's wait was counted in 60 rounds. With dead keepers each round took a timeout, so it is now a deadline.

**Tests.** TestNoDecisionIsCalledSureWhileTheOtherOriginMayHaveThreeKeepers, TestAPartedOriginKeepsARevokedStationOutAmongNewKeepers, TestRevokeIsNotSureWhileAnEarlierKeeperKnowsNoneOfThoseTold,
TestASnapshotFromBeforeAllKeepersKeepsARevokedStationOut and TestAnOlderCopyOfTheKeyBringsBackNoSecretThatWasReplaced.

## Late gossip made a revocation sure

TestRevokeIsNotSureWhileAKeeperHasNotHeardOfTheOriginsMove failed once on an overloaded machine, and the product was at fault in a way that fits. A keeper counted as knowing of a move if its silence began after that.
But the receiver of a gossip request takes it to have travelled for half a tick. One that waits longer, in a handshake or a queue, moves a dead keeper's last sign of life forward, and so can any stranger's.
With one such request, `revoke` exited with 0 every time. The origin now counts only keepers that it has heard itself since the move, and calls the others.

`toldEnough` at first went on by silences. We thought that the origin's own failed calls bound the error, but one late request made `revoke` exit with 0 there too, in 6 of 6 runs.
It now counts a keeper as silent since the origin last heard it itself. That alone would leave every revocation unsure after a restart with one keeper off, so the origin's roster file keeps those times.
For a keeper that the origin had never heard, the told had to be older than it was. Its age comes by gossip too, so that only narrowed the case.
A record tells only how long its keeper had been one when it signed, so an origin that learns of a dead keeper late takes it for a young one. With its roster removed, `revoke` was unsure, and sure after late gossip
in the test.

Such a keeper now counts as knowing nobody (TestRevokeIsNotSureOnLateGossipOfAKeeperThatTheOriginHasNeverHeard). The price is small: it must have been off ever since this origin's disk began.
Until it returns or is forgotten, `revoke` then exits with 1 and `close` needs `--last-origin`, as both already did with three keepers off. No other test of revoking, closing or restoring had to change.
The roster's file had the same mistake. One with no times at all passed for an earlier release's, whose gossip is believed, so it now names the keepers that were never heard too.
