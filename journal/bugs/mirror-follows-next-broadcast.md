# A mirror followed the peer to its next broadcast

**Found by** an outside test of the archive. It is what [an earlier fix](new-broadcast-empties-mirror.md) left.

**How it showed.** A peer was started for another broadcast on the same port. Once that had a file, the documented `rclone sync` deleted all of the first one's, and exited with 0. wget replaced those with the same names.

**Cause.** `/archive/files/` names no broadcast, and neither tool says what its mirror holds.

**Fix.** Before a mirror gets its first list there, the peer records on disk which broadcast that port gives. Any other then gets 409, which names `/archive/of/ID/`.
The record is in the user's configuration folder, because each broadcast has its own default data folder. It is in the data folder too, because a service may have no home.

**Other options.** Refusing every sync at that address would also cover a mirror that last ran against the fifth release, and another computer at the peer's address.
But it would stop every mirror that follows the released manual. In those two cases the peer has the same disk and gets the same requests as at a new mirror's first run, so they stay open.

**Test.** TestAMirrorDoesNotFollowItsPeerToAnotherBroadcast runs both tools on real processes. [A later decision](../mirrors-get-only-safe-answers.md) replaced the record of ports.

**Cost.** Somebody who has mirrored a rehearsal needs `/archive/of/ID/` for the event. A peer that can write to neither folder refuses a first mirror at the short address.
