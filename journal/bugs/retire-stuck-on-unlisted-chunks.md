# A keeper could never retire with chunks that too few keepers took

**Found by** an outside test of the operator's tools.

**How it showed.** One of three keepers was killed for some seconds of a show, and the origin was later switched off. `--retire` at another keeper stayed for ever on those seconds, and blamed a lack of room. The third release retired in 8 s.

**Cause.** Since [warrants](../strangers-and-keepers.md), a keeper takes a shelf with no entry only on its sender's signature, or if three hosts have it. Chunks from the live stream had no warrant, and could never reach three hosts.

**Fix.** The retiring keeper passes such a chunk on with the origin's signed header, which it already stores in `waiting/`. The taker checks the signature and the hash, and counts the chunk towards its eighth for unlisted shelves. It also keeps the header, so an origin that returns can archive the chunk. Before, the header was lost at retiring. The warning no longer claims that room is short.

**Other options and wrong turns.** The origin could have sent a warrant with each chunk. That would not have helped with chunks that are already stored, and would still have lost the header. Opening `HoldChunk` to keepers would have let one of them take the only slot from the origin.

**Still open.** An unlisted upload of a revoked station, or from before warrants, has no proof if one of its three holders is gone. Taking it would let a hostile keeper store its own bytes again, and deleting it could lose a file whose entry is out of reach. [A later fix](retire-stuck-on-unwarranted-upload.md) asks the origin.

Both were tried, and each lets that keeper retire. With the first, TestAKeeperCannotStoreBytesOfItsOwnOnAnother fails. With the second, TestKeepersRetireWithAShelfThatNoEntryLists
is left with no copy, and the model in TestNoOrderOfEventsDeletesAnArchivedShelf loses an archived shelf. A warrant that the origin signs as it asks for an ack would outlast a revocation.
That was not built: it changes the call, and does nothing for an earlier umbra's uploads.

**Test.** TestAKeeperRetiresWithAChunkThatTooFewTookAndTheChunkIsArchivedLater, and TestAKeeperTakesFromAnotherOnlyChunksThatTheOriginSigned for the guard.

**Cost.** One more call between keepers, `PassChunk`.
