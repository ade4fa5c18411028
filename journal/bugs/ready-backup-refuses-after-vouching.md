# A backup that was called ready refused the stations

**Found by** an outside test of the operator's tools.

**How it showed.** Three earlier keepers had left, and the operator vouched on the one console that asked. After a takeover, every station was refused.

**Cause.** The backup had the same doubt. It hid its warning while it stood by, the card ignored the doubt, and the operator's word did not reach it.

**Fix.** The operator's word counts at an origin that was running when it was given, once that has read the other. Until then the backup is not ready, and warns.

**Test.** TestABackupIsReadyOnlyOnceItWouldTakeTheStations.

**Cost.** None.
