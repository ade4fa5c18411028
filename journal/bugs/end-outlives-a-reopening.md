# A viewer kept an end that it had seen taken back

**Found by** reading the code for [queued viewers](queued-viewer-cannot-show-the-end.md), and then shown by tests.

**How it showed.**

1. A viewer saw the end, and a reopening with no video yet. It was restarted, and an origin that was restored from its key then ended the show.
2. A viewer lost its place after the end. It said "ended" during the reopened show for as long as it had no place, and ended that show at an origin on an old disk.
3. The opposite showed in the same test. An origin on an old disk went on air again although its only viewer had the end, after 4 of 31 lengths of outage.

**Causes.** Only a chunk replaced the saved proof, and only a slice replaced the last slice. The rule for overruled ends covered only a restarted viewer in the queue.
And a viewer shows its proof only in a question, but it can dial its old parent again without asking anything.

**Fix.** `Proof` in `internal/tree/upstream/witness/heard_end.go` is now the one place that chooses the proof, both to show and to save.
It holds back any end that an origin has seen and answered "open" to, and shows the last chunk in its place. The saved proof always agrees with the saved state.
A bulletin that is later than the last slice takes that slice's end back. A viewer that has an end shows it whenever the origin becomes its parent.

**Not chosen.** An answer could carry a slice from after the reopening. That changes the protocol, and helps only where no viewer has the stream.

**Tests.** TestAViewerThatSawAReopeningWithoutVideoDoesNotEndTheShowAgain on real processes, TestAViewerThatLostItsPlaceAfterTheEndFollowsAReopening and TestALoneViewerTellsAnOriginOnAnOldDiskOfTheEndWheneverItReturns.

**Cost.** After the end, one question from each viewer that moves to the origin.
