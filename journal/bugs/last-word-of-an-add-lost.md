# A finished add owed a file for good

**Found by** reading the code, after `close` had refused at the end of a run with faults.

**How it showed.** The origin was killed just as `add` exited with 0. The archived frames were then deleted, and the same command added the next ones. `close` still said that the station had yet to deliver a file, and only `revoke` or `--give-up` ended that.

**Cause.** The origin had missed the job's last word. `RECEIPT.unsettled` kept the files of the word before, and [a later job must find those](other-card-settles-a-station.md).

**Fix.** Before its last word, a job with nothing left empties its list and those of the jobs that it has taken up. Any later job with that receipt then answers for them.

**Test.** TestAnAddAnswersForAFinishedOneWhoseLastWordWasLostThoughItsFilesAreGone.

**Cost.** A job that has reported once writes that file once more. If no later `add` runs, `close` still waits for one.
