# A viewer on a narrow line kept free slots from the queue

**Found by** an outside test of [the rule for late children](joiner-beside-a-late-child.md). The second cause showed when its case was rerun on real processes.

**How it showed.** An origin had eight slots and one viewer whose download carried two thirds of the stream. Seven others left. Only 3 of 12 queued joiners got in, and four slots stayed free for as long as that viewer watched.

**Causes.** Such a viewer is late for ever, so its parent kept two slots for it. It also asks for another place for ever, since it takes several senders to prove its own line at fault, so the origin held four permits for it. Neither can help it.

**Fix** (`beyondHelp` in `internal/tree/downstream/children.go`). A parent blames a leaf's line once it has had to slow it to less than the stream, and the stream's rate has not arrived in the 5 s since.
It then keeps no slot for that leaf after the first 20 s, and the origin holds no permits for it. All seven places are now filled.

| Attempt | Result |
| --- | --- |
| Only the two slots | No gain, because the permits were still held. |
| The path's limit is under the stream's rate now, or has been for 3 s | The limit keeps probing upwards. The first also blamed a line of 1.1 times the stream, and the second missed one of two thirds. |
| Without asking whether the parent's own uplink has been cut | A throttled origin blamed its children. Seed 615 of `--lines` lost 373 chunks in place of 71. |

**Tests.** TestAViewerWhoseLineCannotCarryTheStreamKeepsNobodyInTheQueue, and the transcripts `narrow-child-keeps-no-slot` and `late-child-keeps-all-slots-at-first`.
`late-child-keeps-two-slots` now has a line that only just carries the stream.

**Cost.** If it is the route from this parent that is narrow, and not the viewer's own line, the viewer has only the usual reserve to move to.

**What is left.** The origin cannot judge the line of a viewer below another relay. It holds permits for that one until the viewer has tried enough parents to blame its own line.
That takes three, so with one relay it never does. TestANarrowViewerBelowARelayKeepsNobodyInTheQueue shows it, and is expected to fail.
These attempts used that test's tree with 40 joiners, on seeds 1 to 6. If the viewer's line is wide, 30 of them still wait after 120 s.

| Attempt | Waiting after 120 s | Why it was not kept |
| --- | --- | --- |
| None | 33, 32, 33, 36, 40, 33 | |
| Two senders prove the line at fault, after 20 s | 30, 30, 30, 30, 31, 30 | With an origin of twice the upload, one more waits than now. A viewer that two weak parents have failed would search only every 10 s. |
| After 20 s of too little from two senders, the viewer tells the origin to hold no permits | 30, 30, 29, 30, 40, 30 | It still fails the test's first seed. |
| The same after one sender | 30 on each | One sender proves nothing. A viewer that its parent starves would lose its claim to the next free slot, against promise 4. |
