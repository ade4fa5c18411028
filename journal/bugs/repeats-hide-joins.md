# One process number hid any number of joins

**Found by** a reading of the fix for [the queue's order](queue-order.md).

**How it showed.** Questions that all gave the same process number counted as one join, so their address never went to the second queue.
Each repeat also counted as a new address, for which crowded addresses leave a slot.

**Cause.** The number is only the joiner's word, and repeats had no limit.

**Fix** (`internal/tree/admission/joins.go`). Every eighth repeat counts as a join, and no repeat counts as a new address.

**Tests.** TestOneProcessNumberDoesNotHideAnyNumberOfJoins, and the transcript `answer-budget` for the second part.

**Cost.** An honest joiner that loses 32 answers in a row goes to the second queue. A changed program can still reuse one ticket or pass for an orphan, as SECURITY.md says.
