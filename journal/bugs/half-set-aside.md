# A start without the key could leave the broadcast's records in another folder

**Found by** an outside test of the operator's tools.

**How it showed.** The move of `archive/`, a mount point, failed after the records had moved. With the key back, the origin started without its end, title and telescopes.

**Cause.** Only a finished move was ever taken back.

**Fix.** A start with the right key undoes an unfinished move. A mount point no longer stops one: see [the other drive](aside-from-another-drive.md).

**Test.** TestFilesThatWereHalfSetAsideComeBackWithTheKey

**Cost.** None.
