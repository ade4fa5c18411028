# A restored copy called archived seconds waiting

**Found by** an outside test of the operator's tools.

**How it showed.** The copy's spool had 14 seconds that were archived before the closing. The console said for ever that they were not.

**Cause.** A second left the spool only by being archived again, which a closed archive refuses.

**Fix.** It also leaves if the closed list has it.

**Test.** TestACopyOfTheSpoolDoesNotWaitWithWhatTheClosedArchiveHas.

**Cost.** None.
