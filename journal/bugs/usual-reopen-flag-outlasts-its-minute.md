# A restored origin's usual `--reopen` undid the end if its keepers were off

**Found by** reading the documents.

**How it showed.** After a minute with no answer the flag counted as new, and took the end back for good.

**Cause.** The wait had a fixed length.

**Fix.** It lasts for as long as the origin holds its secrets.

**Test.** TestARestoredOriginsUsualReopenFlagWaitsForKeepersThatAreOff.
