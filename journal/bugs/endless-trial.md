# A parent could make a playing relay useless to joiners

**Found by** a reading of the fix for [joiners that played on predicted room](admitted-on-predicted-room.md).

**How it showed.** A parent told a viewer that was already playing that it was below a trial, and never stopped. Every joiner below that viewer was held for 18 s and then left.

**Cause.** The limit of 18 s applied only to a node that had yet to play.

**Fix** (`internal/tree/upstream/finder/trial.go`). After that time a viewer that plays stops believing it, and releases the joiners below it.

**Test.** The transcript `trial-ends-for-a-viewer`.

**Cost.** None seen.
