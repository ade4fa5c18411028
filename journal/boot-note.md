# Telling a restart from a rollback

**The problem.** A snapshot of a whole disk looks like the disk itself. An origin that started on one, among keepers that had been off since, called its list current, and `rclone sync` deleted the later files.
Keepers that it had forgotten when it revoked a station let that station in again. A copy of the folder was already doubted until a peer answered that had been on all the time. A plain restart was not, since that would ask something of everybody who switches off for the night.

**The invariant.** Every start is in doubt until something answers for the time since the last checkpoint. That is a note which has outlived the process, a peer that has stayed on, or the operator.

The note is in the temporary folder, under a name that changes when the computer restarts. It has the length of each log, and is written before anything is called archived or decided.
A rollback of the data's volume leaves it ahead of the folder, which proves the loss. A rollback of the whole computer makes it void. It replaces two marks: one for a broadcast that had done nothing yet, and one that kept the doubt across restarts.

| Option | Rollbacks that pass, of the four in the tests | Who must vouch |
| --- | --- | --- |
| Doubt only a copy, as before | 4 | Whoever restores with all keepers off |
| Doubt every start, with no note | 2 | Whoever restarts all the programs together, as in every rehearsal |
| A note that is begun only once the origin is sure | 2 | Whoever restarts the computer with all keepers off |
| **A note that is always written, and says whether it is whole** | 1 | The same |
| Believe no peer after the computer restarts (not built) | 0 | Everybody, after each power cut |

The first, second and fourth rows were run, and the others are reasoned. The third was a wrong guess. An origin that is itself in doubt still revokes, and its note is then no proof that nothing is missing, but it still proves that something is.

**Stations wait less than lists do.** A revocation is called sure only once the earlier keepers have it, unless they have been away for a day and are forgotten. So their word is enough for a disk that is under a day old.

**Two origins** each answer for their own history. One that starts while the other is off is in doubt, whatever its note says.

**An upgrade is taken at its word,** once. All programs restart for it, so otherwise every operator would have to vouch.

**What stays.** Take a power cut that a keeper has watched from outside. Then take a snapshot from the same instant, after which that keeper was cut off while the origin went on with others, which are now off.
The disk is the same, the computer has just started, and the keeper says the same. Only an origin that never recovers from a power cut without its operator is right in both, and it would refuse the stations in mid-eclipse.
A snapshot with the machine's memory looks like a pause, so it would have to stop after each pause as well. The case stays a known issue, with its test.

**A run that the disk does not know voids the note.** A snapshot from before the upgrade looks like the upgrade itself. And an origin that moves away, and back to a computer that stayed on, finds a note that still calls its folder whole.
In both, any keeper that met the later run has its checkpoint. So a single origin that is brought such a checkpoint is in doubt again, like one with no note.
If no keeper that answers has met that run, nothing tells the start from an ordinary one. Only the table's second row closes that, at its price, so the case stays with an expected failure.
At first such a checkpoint also undid the operator's vouching, even if that run had archived nothing. Now it does so only if it names an entry that the origin lacked then, or is from a later time.

**With a whole note, one keeper that stayed on is enough.** Before, three were needed while three earlier hosts were silent. So if three keepers went for good during a plain restart, the stations were refused until the operator vouched.
That happened in 4 of 32 network seeds of random schedule 240, and now in none of 33. It had been taken for the slow paths of that schedule, until one run was played for twice as long.

**The note made a test fail on its second run.** The first release signed no checkpoints, so its folder was not recognised as an upgrade. A note from a trial on a copy then counted against the real folder, whose stations were refused.
The test of that release's data passed once after each boot and failed ever after. It now makes the trial and the upgrade itself, in a temporary folder of its own.

**`revoke` counts the other origin like an untold keeper.** A backup that was cut off before the keepers came can name none of them to a snapshot, yet `revoke` exited with 0. It now exits with 1 and says so.
The snapshot still believes that backup, so the expected failure stays. Two other ways were rejected by argument. Holding the grants at the snapshot would make a backup that was set up early refuse the stations at a takeover.
Dating the backup's silence by its checkpoints fails because an origin that stands by hardly signs any.

The first form of that was a mark for "uninformed". A review showed that it failed open, after an upgrade or a write that failed. The file now says when the other origin was informed, and that counts for a day.

## A day is the longest that anybody can answer for

The two halves of the rule had drifted apart. `revoke` counts the keepers of the last day. But a start believed a whole note, or a keeper that had stayed on, for any length of time,
and a mark, `stations-checked`, carried that belief from one start to the next. So keepers that were cut off together for a day, and forgotten, let a revoked station in after a rollback.

**The invariant.** An origin starts unattended only if some run accounts for every day since it was last sure. Within that day, `revoke` exits with 0 only if each disk that could start so would ask a keeper that has the revocation.

The first half is one function of the checkpoints, `hadLongBreak`. It replaces the mark and two of the three excuses. The second half had three more holes, all found by listing what a start believes:

| A start believes | Why `revoke` missed it | Now |
| --- | --- | --- |
| Keepers that hold nothing | They were forgotten after 15 minutes. | They are remembered for a day, unless they have retired. |
| With a whole note, one keeper, or none if it knew under three | After a move, that note is on another computer. | For a day after a move it needs every keeper to have heard of it, and three to be older than it. |
| The other origin and its keepers, beyond a split | After a day those keepers were forgotten. | It is not sure once the other origin has been silent for a day. |

Never forgetting a keeper was rejected by argument: after three had left, `revoke` could never exit with 0 again, and an origin that is restored from its key would not know them anyway.

**The price** is one `vouch` after any break of over a day, even if all keepers stayed on. Chunks are archived meanwhile, new station files work, and everything can be fetched.

**Secrets have a note too.** It holds the latest ones, sealed. Digests alone would have told the origin what to refuse, but not what to take, so the right encoder would have been shut out.

[What is left](what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart) looks like a plain restart in every bit.

**Tests.** TestASnapshotConfirmsNoListAmongKeepersThatMissedAFile, TestKeepersThatWereForgottenAreNoWitnessesForASnapshot, TestARollbackWithoutARestartOfTheComputerIsNoticed,
TestAfterTwoDaysOffNeitherTheNoteNorTheKeepersAnswerForTheOrigin, TestRevokeIsNotSureWhileAKeeperHasNotHeardOfTheOriginsMove, TestARollbackOnAComputerThatStaysOnBringsBackNoSecret and
TestABackupThatWasCutOffBeforeAllKeepersIsNoWitnessForASnapshot. TestAnOriginWhoseComputerStayedOnNeedsNoVouching checks the cost.

[A later design](any-start-may-be-old.md) needs both the note and a peer.
