# An export began after the time that --from gave

**Found by** an outside test of the clients.

**How it showed.** With a time 0.1 s into a chunk, the file began 0.9 s later, and nothing said so. A span within one chunk had nothing.

**Cause.** A chunk counted as inside the span only if it began there.

**Fix.** The span begins with the chunk that was on air at that time. A long exposure is on air until the next chunk of its run.

**Test.** TestASpanOfTimeBeginsWithTheChunkThatWasOnAir

**Cost.** Two exports that meet at one time both have the chunk in which it falls.
