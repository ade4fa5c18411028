# `--exclude` left out one of several named folders, and `add` exited with 0

**Found by** a review of earlier fixes, by reading.

**How it showed.** `add darksite/captures flats --exclude 'dark*'` archived only `flats`.

**Cause.** A name with a wildcard was applied to the folders above the paths, unless that left nothing at all.

**Fix.** The command is refused. A shell gives the same arguments for `add */captures --exclude 'dark*'`, where the folder is meant to stay private, so neither reading is safe to guess.

**Other options and wrong turns.** Adding the folder would publish it for good in the second case. Files that are named one by one are still skipped, since `*/*.fits --exclude 'dark*'` plainly means that.

**Test.** TestExcludeNeverLeavesOutEverythingForTheNameOfAFolderAbove

**Cost.** Such a folder needs a command of its own, or a pattern such as `captures/**/dark*`.
