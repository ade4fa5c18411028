# An export from a late chunk's number stopped short

**Found by** an outside test of senders.

**How it showed.** `export --from` with such a number ended with that drop, and exited with 0.

**Cause.** The span then went by numbers alone, and late numbers are above all live ones.

**Fix.** A late chunk's time stands for its number, unless the span is one unbroken stretch of late chunks.

**Test.** TestASpanThatEndsAtALateChunkHasTheLiveOnesToo

**Cost.** None.
