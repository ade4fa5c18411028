# `close` forgot a station's 17th unfinished `add`

**Found by** an outside record of closings.

**How it showed.** A station left 17 runs unfinished, and then finished the first 16. `close` exited with 0, and the last run's files could never be archived.

**Cause.** The list had room for 16 runs of a station, and dropped any further one, since the others kept the archive open. They did so only until they were settled.

**Fix.** There is room for 128. A run that finds none leaves a stand-in, which only the operator can give up. The list keeps its last place for one.

**Test.** TestARunThatFindsNoRoomInTheListStillKeepsTheArchiveOpen

**Cost.** After a station has had over 128 runs unfinished at once, `close` needs `--give-up`, or the station revoked.
