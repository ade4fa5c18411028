# The fifth joiner from one address waited beside free slots

**Found by** an outside test of the live tree.

**How it showed.** With few slots left and nobody else waiting, it was queued for minutes.

**Cause.** The second queue leaves up to eight slots for as long as other addresses have joined in the last minutes, whether or not any more come.

**Fix** (`internal/tree/admission/queue.go`). A joiner leaves them for 10 s. It still waits behind everyone in the first queue.

**Test.** The transcript `queue-second-gets-what-is-left`.

**Cost.** One address with many joiners gets the last eight slots after 10 s, where it took minutes. Every slot that comes free later goes to the other addresses first.
