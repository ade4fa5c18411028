# An origin that had missed a raise of the rate dropped two seconds in three

**Found by** an outside test of the two origins.

**How it showed.** The rate was raised while the backup was off or parted, and the first origin died before they met. The backup took over at its old rate, and dropped 24 of 35 s.
So did a backup that was first started after the failure, at the default rate.

**Cause.** Only an origin that had lost its disk learnt the rate from viewers.

**Fix.** The notes carry the rate with its version, beside [the other decisions](backup-brings-back-old-title.md). Any origin that does not hear the other reads them from the stream, and asks viewers that turn to it for theirs.

**Not chosen.** Every slice says its rate, but not when that was decided. An origin could not tell a raise that it had missed from a lowering that the other had missed.

**Limit.** If no viewer or keeper has been running since the raise, nothing tells the origin. The console then warns of the dropped seconds.

**Tests.** TestAnOriginThatMissedTheRateLearnsItFromViewers and TestARateInAnotherRunsNotes.

**Cost.** The rate and its version take some of the 600 bytes of decisions that go to every viewer every other second. An origin that does not hear the other asks viewers for their notes. Neither was measured. What it drops before the first answer is still lost, and it takes no rate that its own upload cannot carry.
