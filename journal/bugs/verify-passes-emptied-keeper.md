# `verify --data` passed a keeper that had lost a shelf and its catalogue

**Found by** an outside test of the archive.

**How it showed.** It reported no damage, and exited with 0.

**Cause.** It read what was there, and compared that with nothing.

**Fix.** A node notes its count of shelves and its logs' lengths in its roster, and the check compares the disk with those.

**Other options and wrong turns.** The checkpoints and the keeper's signed record would raise false alarms, since the first run ahead of its catalogue, and the second lags its shelves.

**Test.** TestAKeepersCheckFindsAnEmptiedLogAndAShelfThatHasGone

**Cost.** The roster is also saved at the tick after a shelf is given up. A keeper that is killed within that tick is reported until it has run again.
