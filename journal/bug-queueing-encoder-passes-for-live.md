# An encoder that is a little too slow passes for live (open)

**Found by** an outside test of the fixes to the origins.

**How it showed.** An encoder gets through a queued input at 92% of real time. Its picture gets ever older, and is dated as new.

**Cause.** The origin forgives a clock that runs up to 10% slow. Such an encoder sends the same bytes at the same times as a live camera with a slow clock ([the source's time](source-time.md)).

**Why it is not fixed.** No rule at the origin can date both truly. The other verdict leaves a live camera behind for good, and loses video at a reopening.

**Test.** TestAnEncoderThatQueuesItsInputIsDatedTruly, an expected failure.

**What the operator is told.** The notice `encoder-drift` comes once 3 s have been forgiven (TestAnEncoderThatKeepsLosingTimeIsWarnedOf). A live camera with a slow clock raises it too.

**Why the fix that caused it stays.** This came with [the fix for a slow clock](bug-slow-clock-stays-late.md), before which such viewers rightly said that they were behind.
That bug was the worse one: at a reopening it discarded as many seconds of new video as the clock had lost, uncounted. This one gives a false "live", but loses no video.

A second reader found that the notice also came when an encoder started again from zero after 50 minutes, because the step back counted as drift. It no longer does (TestAnEncoderThatStartsAgainFromZeroHasNoDrift).
