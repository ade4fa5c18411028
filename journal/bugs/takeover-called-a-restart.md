# The report called a takeover a restart

**Found by** an outside test of the operator's tools.

**How it showed.** A dead first origin was replaced with `--backup`. The next takeover was given as "The origin was started again".

**Cause.** The report told the origins apart by that flag.

**Fix.** Each record also has the origin's name as a peer.

**Test.** TestTwoBackupsAreToldApart

**Cost.** About 30 bytes more in each record. The new fields are optional, so the file's version stays.
