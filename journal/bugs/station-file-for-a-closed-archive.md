# `authorise` made a station file for a closed archive

**Found by** an outside test of the operator's tools.

**How it showed.** It exited with 0, and the station could never add a file.

**Cause.** It looked in the folder's catalogue only for a revocation.

**Fix.** It looks for the closing too. **Test.** TestAClosedArchiveGivesNoStationFile. **Cost.** It reads the catalogue twice.
