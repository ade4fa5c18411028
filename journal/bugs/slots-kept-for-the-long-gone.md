# An origin kept its slots for viewers that had left long ago

**Found by** a reading of the fix for [places that were lost with the origin](places-lost-with-the-origin.md).

**How it showed.** All the viewers vanished without a goodbye. The next joiner, 90 s later, waited 8 s at an empty origin.

**Cause.** The origin took the silence for an outage of its own line, and the 8 s begin only with the first question after that.

**Fix** (`internal/tree/downstream/awaited.go`). After 15 s without a question the origin forgets the number, and learns it from the questions as after a restart.
An audience that was only cut off is still asking, and says how large it was.

**Tests.** The transcripts `return-not-for-the-long-gone` and `return-after-long-outage`. The second passed before, and guards the other case.

**Cost.** That joiner still waits about a second.
