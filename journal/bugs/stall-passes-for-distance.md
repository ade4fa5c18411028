# A relay that had been frozen fed a child that had left

**Found by** the simulator, as `tree-misreported` in `umbra-lab random --backup`.

**How it showed.** For five seconds a viewer got the stream twice, from its parent and from the one before.

**Cause.** The old parent had been paused, and the viewer's goodbye was lost. On waking it read the waiting reports, and took their age for the round trip.
It waits for a silent child that much longer.

**Fix** (`internal/tree/downstream/scheduler.go`). A report that is read just after the node's own stall gives no round trip.

**Test.** The transcript `stall-is-no-distance`.

**Cost.** None seen.
