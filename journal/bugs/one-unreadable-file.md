# One unreadable file stopped a whole keeper

**Found by** an outside test of the operator's tools. With one bad inode among its shelves, or at its roster, it said for ever that the archive could not start.

**Cause.** Opening failed at the first error, so that nothing sound would be overwritten.

**Fix.** Such a shelf is marked unreadable. Such a roster, checkpoint file or log is left alone and never written, and a log counts as lost entries until it can be read. The origin still needs all its logs, since one may hold a revocation.

**Test.** TestAKeeperServesPastAFileThatCannotBeRead, for each kind of file.

**Cost.** A keeper with an unreadable log cannot catch up on that log.
