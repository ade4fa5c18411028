# An older version fetched through a receipt replaced its correction

**Found by** an outside test of the operator's tools.

**How it showed.** `get RECEIPT SHA256` gave an older version the plain name, though the receipt listed the newer. With `--replace` it overwrote the correction, and exited with 0.

**Cause.** The other versions of an item that is chosen by its hash were looked up only if the source was a link.

**Fix.** They are looked up in a receipt too. An edition has only one version of each name.

**Test.** TestAnOlderVersionFetchedThroughAReceiptLeavesTheNameToTheNewest

**Cost.** One more pass over the receipt. A receipt that lacks the correction still cannot know of it.
