# A `get` did not wait for its bridge

**Found by** a separate check of [the fix for address families](archive-in-one-address-family.md).

**How it showed.** A client with only IPv4 fetched 40 files through the origin, from keepers with only IPv6. The origin was stopped for 8 s, and 5 files failed.

**Cause.** A download waits once for each outage: a shelf is given up when all its holders have failed for 20 s, on any shelf. Only known holders counted.
Those behind a bridge had been silent since the start, so the wait was over before the bridge's outage began.

**Fix.** Bridges count among the peers whose outage is waited out (`awaited` in `internal/archive/client/patience.go`). The same case now gives all 40 files.

**Left as it was.** A bridge whose calls time out does not earn the 10 minutes that an overloaded holder gets, since it may only be dialling holders that have gone.

**Tests.** TestABridgeIsWaitedForLikeAHolder got 92 of 96 files before. TestABridgeThatHasGoneIsWaitedForOnce guards the cost.

**Cost.** While a bridge delivers other files, each file whose holders have really gone waits its own 20 s, 32 at a time.
