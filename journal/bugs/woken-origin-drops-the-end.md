# A backup that woke from a freeze dropped the end that had waited for it

**Found by** the simulator (`--backup` 6100053).

**How it showed.** The show was ended while the backup was frozen, and the first origin then stopped. The backup woke, was told to reopen, took over, and showed seconds from off air.

**Cause.** The beacons with the end had waited for 10 s, so they looked like replays and were dropped whole.

**Fix.** The decisions in such a beacon are taken if its clock is known. Each has a version, so a replay does no harm.

**Test.** TestABackupThatWakesTakesAnEndFromTheBeaconsThatWaited. **Cost.** None.
