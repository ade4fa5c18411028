# The console counted withdrawn and repeated files

**Found by** outside tests of the pages and of the operator's tools.

**How it showed.** `files_archived` stayed the same after a withdrawal. After a restart of the origin and one correction among 300 small files, it was 600 where `ls` listed 301.

**Cause.** It summed the files of all entries, and knew a repeat only by its shelf.

**Fix.** The count comes from the index that lists use. Each block of it knows its number of versions, and withdrawals are subtracted.

**Other options and wrong turns.** The second upload of the unchanged files remains, as an expected failure. They need a new entry, since the earlier run may have gone on to versions that nobody in reach knows. An entry lists all the bytes of its shelf, so signing the old one again would also make the corrected file's old version the newest, for good if the job is then interrupted. A fix needs entries that list part of a shelf.

**Test.** TestAWithdrawalLeavesNoEmptyPage and TestCorrectingOneFileOfAPackAfterARestartCountsAndSendsOneMore

**Cost.** 8 bytes for each 256 files.
