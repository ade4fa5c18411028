# A keeper with damaged settings and a linked archive deleted its shelves

**Found by** an outside test of keepers.

**How it showed.** Both copies of the settings were damaged, and `archive` was a link. The pledge became 1 MB, so the keeper handed over and deleted everything, while its page said that it kept all.

**Cause.** The walk that measured the archive did not follow the link.

**Fix.** It measures umbra's own files, by the same list that setting aside uses.

**Test.** TestAnArchiveBehindALinkIsMeasuredWithoutItsOwnersFiles

**Cost.** None.
