# `--exclude` left out everything, and `add` exited with 0

**Found by** a review of the fix for patterns that missed, before any release had it.

**How it showed.** `add darksite/captures --exclude 'dark*'` and `add . --exclude '.*'` archived nothing, and exited with 0.

**Cause.** A pattern was compared with each folder from the working folder down to a named path, and with the `.` itself.

**Fix.** A name with a wildcard applies only within the named folders if it would otherwise leave nothing to add. Any other pattern that leaves nothing to add because of a folder above is an error.

**Other options and wrong turns.** Passing over the folders above named files too would publish what `*/*.fits` finds on a night when only the private folder has frames.

**Test.** TestExcludeNeverLeavesOutEverythingForTheNameOfAFolderAbove

**Cost.** `add darksite/*.fits --exclude 'dark*'` must be run from inside `darksite`.
