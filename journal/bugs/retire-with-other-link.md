# Retiring with another broadcast's link deleted the shelves

**Found by** an outside test of the operator's tools. `keep --retire` with the rehearsal's link exited with 0, and the real broadcast's files could not be fetched again.

**Cause.** Nothing tied a folder to its broadcast. The other's logs were passed over, so every shelf looked unlisted, and was handed to keepers that nobody asks for it.

**Fix.** `archive/broadcast` names the owner, and is checked at each opening, so a drive that is swapped is caught too. A folder without it is judged by its signatures: a log entry with a good checksum and a bad signature is another's. A folder with another's shelves is refused untouched. One with no shelves has its lists moved to `other-broadcast-N`. So have the logs and shelves of other broadcasts, in a folder that an earlier release let gather several.

**Test.** TestAKeepersFolderBelongsToOneBroadcast, and TestAnOriginOpensAFolderThatItSharedWithAnEarlierBroadcast.

**Cost.** One file of 44 bytes. What is set aside is outside the pledge, and stays until the owner deletes it.

The first form refused an origin whose only logs were those of a key that it had replaced under an earlier release. Its own checkpoints now speak for it. They do not for a keeper, whose shelves are what matters.
