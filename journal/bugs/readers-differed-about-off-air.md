# Readers differed about what was on air

**Found by** comparing how each reader comes to its list of chunks.

**How it showed.** `ls --name` and `get --name` gave a chunk from off air that `export` left out. `ls`, `get` and the page that needs no install gave chunks that may be from off air with no word, where `export` exits with 1.

**Cause.** All readers judge in `client.Select`, but a search by name gave it only the matching chunks. Another chunk's record may be all that says how two clocks compare. And only three readers passed its doubts on.

**Fix.** A search by name that finds a chunk reads the whole show, as one by time does. `ls` and `get` print a note, and a keeper's list for browsers has a bit for such a chunk.

**Tests.** TestAListByNameJudgesAChunkAsTheWholeShowDoes, TestTheCaveatCountsTheChunksInDoubtThatAFilterPicks and TestOneKeeperCannotHideOrMoveAChunk

**Cost.** Such a search reads the show's entries. The page that needs no install counts only the chunks in doubt that it plays.
