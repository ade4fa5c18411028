# The documented wget command cut a mirror's good files short

**Found by** a trial with real clients. The command was run again on a whole mirror, and the peer was stopped after 4 s. A file of 40 MB then had 9.5 MB.

**Cause.** The command lacked `-N`, so each run emptied every file and fetched it again. The test of corrections added that flag itself, which hid the gap.

**Fix.** The command has `-N`, and that test runs it as it is written.

**Test.** TestTheDocumentedWgetKeepsWholeFilesIfDownloadsBreakOff, which also shows that the next run completes a file that was cut short.

**Cost.** Users should change their command. wget still writes in place, so a new or corrected file whose download breaks off is short until the next run. wget then exits with an error, and the manual says so.
