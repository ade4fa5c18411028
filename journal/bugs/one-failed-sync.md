# One failed sync kept a keeper from acknowledging an item for good

**Found by** an outside check of the record against the promises.

**How it showed.** After a single I/O error, `add` failed, and during a show up to 96 s were always unarchived, until the keeper was restarted.

**Cause.** The error of removing the item's mark was kept, since a second sync would prove nothing. Each ack returned it, which counted as a new failure of the disk.

**Fix.** The mark is made and removed anew, so that the next sync has a change to write.

**Test.** TestOneFailedSyncHoldsUpNoItemForGood.

**Cost.** None.
