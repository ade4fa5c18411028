# An older version fetched through a receipt replaced its correction

**Found by** an outside test of the operator's tools.

**How it showed.** `get RECEIPT SHA256` gave an older version the plain name, though the receipt listed the newer. With `--replace` it overwrote the correction, and exited with 0.

**Cause.** The other versions of an item that is chosen by its hash were looked up only if the source was a link.

**Fix.** They are looked up in every kind of source. A review found that a receipt from before the correction still replaced it, so with a receipt the archive is asked too.

**Tests.** TestAnOlderVersionFetchedThroughAReceiptLeavesTheNameToTheNewest and TestAReceiptFromBeforeACorrectionDoesNotReplaceItByHash

**Cost.** One more search for a hash with a receipt, which waits 5 s if the origin is off. `verify --dir` stays offline.
