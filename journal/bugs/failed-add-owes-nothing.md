# An `add` that had failed said that it owed nothing

**Found by** an outside test of the operator's tools.

**How it showed.** A card was unmounted during `add`, or a video was still open for writing. `add` exited with 1, the Archive card was green, and `close` exited with 0.

**Cause.** A run that reached its end counted as settled, since its user had been told of each failure. The operator is somebody else.

**Fix.** Files that have failed or vanished are owed like those that wait. Any later run with that receipt which finds them answers for them, whatever its paths.

**Test.** TestAnAddWhoseCardIsPulledOwesItsFiles.

**Cost.** A frame that was overwritten before it was archived keeps its station on the Archive card, and `close` then needs `--give-up`.
