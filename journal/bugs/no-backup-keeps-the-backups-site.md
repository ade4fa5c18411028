# `--no-backup` did not forget the backup's site

**Found by** an outside check of the record. A keeper on the former backup's computer never counted, so nothing was archived.

**Cause.** The origin dropped its stored list, and took it up again from the servers, which remember a dead origin without limit.

**Fix.** With the flag, only another origin that is running counts. TestAnOriginThatIsAloneIgnoresWhereTheServersOnceSawTheOther covers it.

**A failed attempt** still kept the last list that was not empty. It passed its test, and failed the outside script: just after a quick restart, the servers take the earlier processes for running.
