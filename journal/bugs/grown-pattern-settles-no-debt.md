# Running `add *.fits` again did not settle the interrupted run

**Found by** reading the code of the closing.

**How it showed.** A frame arrived between the two runs. All files were archived, and `close` still waited for the station.

**Cause.** A job was known by its paths, and the shell gave the same command one more.

**Fix.** `RECEIPT.unsettled` has the paths of the jobs that have not finished. A job answers for each one whose paths it has all been given, once it has [found its files](other-card-settles-a-station.md).

**Test.** TestAnAddAnswersForAnInterruptedOneIfItHasAllOfItsPaths.

**Cost.** That small file lies beside the receipt while a job runs or is unfinished.
