# A new command at an old origin undid a correction

**Found by** an outside test of upgrading. The new `add --data` ran at an origin of the sixth release, with an outdated copy and no `--revert`, and exited with 0.

**Cause.** The job had gained a field, and `close` waited for more, but the jobs' version had stayed at 3.

**Fix.** It is 4. Nothing yet fails if the job changes again and its version does not.

**Test.** TestAnOriginRefusesTheJobsOfAnEarlierRelease.

**Cost.** A running origin of 7f95fef8 refuses the new commands too, until it is restarted.
