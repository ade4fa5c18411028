# An encoder that is a little too slow passed for live

**Found by** an outside test of the fixes to the origins.

**How it showed.** An encoder got through a queued input at 92% of real time. Its picture got ever older, and viewers said `live`.

**Cause.** The origin forgives a clock that runs up to 10% slow. Such an encoder sends the same bytes at the same times as a live camera with a slow clock. One date served both what is kept and what viewers are told, so either one case lost video at a reopening, or the other passed for live.

**Fix.** The two are kept apart. The date stays that of a slow clock, so takeovers, exports and reopenings lose nothing. What was forgiven little by little is the chunk's doubt, which four spare bits of each slice carry, and which viewers add to their lag. It falls as the encoder catches up. A short pause adds at most 0.1 s to it.

**Other options and wrong turns.** The first answer was only that notice. It also came when an encoder started again from zero, because the step back counted as drift (TestAnEncoderThatStartsAgainFromZeroHasNoDrift). Clearing the doubt once the lateness is level would pass an encoder whose queue is full, and which drops frames.

**Test.** TestAnEncoderThatQueuesItsInputDoesNotPassForLive, TestShortPausesOfACameraLeaveNoDoubt, TestAChunksSlicesCarryItsDoubt and TestAChunkThatMayBeOlderThanItsDateIsNotCalledLive. A reader found that the doubt also swelled a stalled viewer's count of lost seconds (TestDoubtAddsNothingToTheSecondsLost).

**Cost.** Viewers of a camera with a slow clock say that they are behind once it has lost 7 s, though their picture is fresh (TestViewersOfACameraWithASlowClockStayLive, an expected failure). No rule can be right for both, and a false `behind` is the lesser harm. The notice `encoder-drift` comes first, and gives the cure. A backup that started later knows of less doubt. A gateway's playlist has only the date.
