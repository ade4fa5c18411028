# The first origin took the show back while its feed was far behind

**Found by** an outside test of the encoders.

**How it showed.** After a stall of its narrow line, it took the show back, and viewers had no picture for 6 to 10 s.

**Cause.** A hand-back asked only that bytes had come steadily.

**Fix.** It also waits while this origin's newest chunk is over 1.5 s late, and that much older than the other's.

**Test.** TestAnOriginWhoseFeedIsLateDoesNotTakeTheShowBack.

**Cost.** The weaker origin acts for longer.
