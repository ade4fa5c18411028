# An upgraded origin that was restored forgot a lowered rate

**Found by** an outside test of the operator's tools.

**How it showed.** It went back from 1 to 2 Mbps, which halved the slots.

**Cause.** `--stream` was recorded only when it changed, so an upgraded broadcast had no record, and the usual flag passed for a new one.

**Fix.** Each start records it if the decisions lack it.

**Test.** TestARateThatWasLoweredAfterAnUpgradeComesBackFromTheLog.
