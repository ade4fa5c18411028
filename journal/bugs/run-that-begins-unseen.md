# The replay left out a second that 17 viewers had played

**This bug is open, and has no test yet.**

**Found by** the last outside check of the clients' record, in one of eight runs.

**How it showed.** The first origin restarted on an empty disk, and could send nothing for 12 s. Then the backup could send nothing, and the viewers moved to the first. Their clocks were three days apart.
The first origin's first four chunks were listed as `not_seen_live`, though 17 viewers played them. The replay had six frames of the backup's stand-in in place of the fourth. `export` called that `displaced`, and exited with 0.

**Likely cause, from reading.** An origin marks its chunks as unseen until it has counted its new viewers. `noteCaughtUp` in the package `chain` undoes that only after an earlier seen chunk of the same run, and this run had none.

**Attempts.** Fifty runs of two scripts did not repeat it. Neither had wrong clocks or an entry relay. The next step is a test of `chain` with such a list.
