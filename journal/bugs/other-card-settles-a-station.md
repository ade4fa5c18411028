# Another card at the same path settled a station's debt

**Found by** an outside test of the operator's tools.

**How it showed.** `add card` was killed in the middle of a video. The same command then ran on another card, or a watch started before the card was mounted. `close` exited with 0, and the video could never be archived.

**Cause.** The same paths counted as the same work, from the new run's first word.

**Fix.** `RECEIPT.unsettled` has the 256 largest files that each job has left, with samples of their bytes. A later job answers for it only once its scans have found them all. They may have grown or been renamed, as while a job runs.

**Test.** TestAnUploadUnderWayKeepsTheArchiveOpen.

**Cost.** A job writes and syncs that file up to once a second. If an owed file has been deleted on purpose, `close` needs `--give-up`. If the list itself is deleted, the same paths count as the same work again.
