# After a long show, a closed archive could not be listed through slow keepers

**Found by** an outside test of the archive at the event's size.

**How it showed.** After a show of four hours, with the origin off and three keepers of 0.5 Mbps, `ls` of 20 files took 61 s and exited with 1.

**Cause.** The operator's records share a log with the show's chunks. Once a record was last in it, a reader could show that none was hidden only by reading every chunk's entry, here 5 MB.

**Fix.** The origin numbers the records of each log, in the entry's `Added`, which was zero for them. A reader that has as many records as the last one says has them all. That `ls` now takes a second.

**Test.** TestAListOfFilesIsProvenWithoutReadingTheShow, TestEachRecordHasItsNumberInItsLog

**Cost.** None. Logs that earlier releases signed have no numbers, and are read as before.

**Options not taken.** Passing over every log that has a chunk would have let two keepers hide a withdrawal. A log of their own for records would let a keeper have a chunk without the decision that came before it.

**Still open.** A log that ends in a chunk is passed over, so a record after the last one that a reader was given can be hidden. TestTwoKeepersCanHideTheLastWithdrawalWhileTheShowGoesOn shows that.
