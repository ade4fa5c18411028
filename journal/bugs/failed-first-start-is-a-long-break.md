# After a failed first start, no list was ever current

**Found by** an outside test of the operator's tools, once `publish` waited for a current list.

**How it showed.** The first start failed on a port that was in use. After the second, `publish` refused.

**Cause.** The folder had no checkpoint, which counted as a break since 1970.

**Fix.** A folder on which no run has begun counts as new.

**Test.** TestAnOriginWhoseFirstStartFailedNeedsNoVouching.

**Cost.** None.
