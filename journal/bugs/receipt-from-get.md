# `verify` misjudged downloads

**Found by** an outside test of the archive. A sound download failed against the receipt that `get` had written for it. By reading, `verify --dir` also passed a damaged file if a `.~HASH~` copy beside it was right.

**Cause.** A receipt holds whole signed entries, and an entry of small files has some that were not asked for. Every name that `get` could have given counted alike.

**Fix.** A receipt's line can say that it stands for only the items that it names. It gives their count too, so that a damaged name is noticed. A marked copy counts only for an older version, or if a folder or a similar name has the plain one.
A receipt cannot know of later versions, so there the item is reported as `superseded`.

**Tests.** TestAReceiptFromGetListsWhatWasFetched and TestACopyUnderAMarkedNameDoesNotExcuseTheNewestVersion. **Cost:** an optional key in receipts, which earlier programs ignore.
