# A later `add` hid a file's first copies

**Found by** a trial of the operator's tools. A small file was added again with a new neighbour, and so went into another shelf on other keepers. With those gone and all three first holders up, it could not be fetched.

**Cause.** Lists keep only the newest entry of one name and content, and fetches knew of no other.

**Fix.** Whatever finds too few copies searches for the file's other entries, and tries those: downloads, readers, the marks on the page, `status` and `verify`.
Only entries with the same path count, because a range of a file cannot be checked against a stranger's claim to its hash.

**Test.** TestAFileIsFetchedFromAnEarlierEntryIfItsLatestHoldersAreGone. **Cost:** one more search for each entry that fails. The newest entry's holders are still waited for first.
