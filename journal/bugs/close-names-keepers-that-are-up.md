# `close` named keepers that were running

**Found by** an outside test of the archive at the event's size.

**How it showed.** With 3 of 40 keepers off, `close` said that 13 had not answered.

**Cause.** The calls stop once three hosts have failed. Those that were cut short, or never made, were named too.

**Fix.** Only the keepers that had failed by then are named. `revoke` and `withdraw` share that code.

**Test.** TestOnlyKeepersThatWereCalledAndFailedAreNamedAsSilent

**Cost.** If more than three hosts are off, the next try names the next three.
