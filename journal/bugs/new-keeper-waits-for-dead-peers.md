# A new keeper waited for dead peers, and nothing was archived meanwhile

**Found by** an outside trace of TestRestingKeepersAreCalledAfterATakeover, which had failed in CI. In 9 of 76 runs, nothing was archived for 28 to 38 s after a takeover.

**Cause.** A new keeper offers no room until it has tried its router. It tried its callers in turn, at 10 s for a dead first caller and 5 s for each dead second one.
It then told the dead first origin of its record before it tried the backup, which took 5 s more. If no caller answered, it called itself filtered for 30 s.

**Fix.** No step waits for one named peer.

- The first callers are hedged. One that has answered holds the others back, since a try takes 5 s behind a router that filters, and four at once would cost the callers four times the probes.
- The second callers and the call to the unused port are hedged together. A success of any of them gives the same verdict.
- If every caller was silent, or was a backup that still stood by, the keeper tries again within a second.
- `rpc.AskOrigin` hedges a visit between the origins. It hedges only the question. Hedging the whole exchange would have let the second origin's "busy" cancel the first one's pull.

**Result.** In the outside script, the third host counted after 5 s where it took 26, and the seconds around the kill were archived after 9 s where they took 36.

**Cost.** Behind a router that filters, a try asks up to three second callers where it asked one.

**Tests.** TestANewKeeperDoesNotWaitForDeadPeers took 26 and 31 s before the fix, and takes 5 s. TestTheRouterIsTriedWithWhicheverCallerAnswers and TestADeadOriginDelaysAQuestionToTheOtherOnlyALittle cover the parts.

**A wrong guess.** The first form of the test passed on the old code, and its routing rule was blamed. The real reason was that its keeper had enough upload to join the stream, where a stranger reached it, so it never tried its router.
