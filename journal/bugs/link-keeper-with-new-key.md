# A viewer never reached a link's keeper that had a new disk

**Found by** an outside test of the archive.

**How it showed.** It answered "no keeper answers" until it was restarted.

**Cause.** It remembered that address with the old key, which hid the link's own entry for it.

**Fix.** When nobody answers, a reader goes back to the link's addresses, with no keys.

**Test.** TestAReaderFindsALinksKeeperWhoseKeyHasChanged

**Cost.** None.
