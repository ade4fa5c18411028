# Two runs of `get` gave an unfinished file its name

**Found by** an outside test of the archive's clients.

**How it showed.** A second `get` into one folder was stopped, and started again. The first then exited with 0, and its file had 3 of 20 MB. With no fault at all, two runs both failed on files that were right.

**Cause.** All runs use one temporary name, so that any can resume. A run checked the file that it had open, and then renamed whichever had that name.

**Fix** (`internal/archive/client/partial.go`). A run first moves the temporary file to a name of its own, and names it only if it is the one that it has checked. Otherwise it takes the other run's result, or writes again.

A lock for the folder was rejected, since a fetch of days would keep out a fetch of one file. A lock on the temporary file would stop the writes on Windows.

**Test.** TestARunNamesOnlyTheFileThatItHasChecked

**Cost.** Each file is renamed twice. Each folder is listed once.

**What a test of this fix found.** Eight kills left 13 files under runs' own names, for good. A run now gives those in its folders their shared names back, and so resumes them.
