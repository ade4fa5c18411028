# Reports between two origins can overtake each other

**Found by** a test that waited in vain for the backup's count of waiting chunks (4ad835b3).

**Cause.** Each origin calls the other, and both the request and the answer carry a report. A report has no number, and `backlog.take` keeps the one that comes last.

**What it could do.** This comes from reading the code, and has not been seen in a running system.

- The console shows an older count of waiting and lost seconds until the next report, or for good if that origin stops. Lost reports would leave the same count.
- `export` does not read the count.
- `close` swaps reports and debts, and then reads the count. If that swap is lost, it refuses. If an older report lands between the swap and the reading, it can go on without `--give-up` though chunks wait. It checks twice, a tick apart, so those chunks must have begun to wait since the first check, or both checks must be misled.
- If a stopped run's report is taken after the first from that origin's new disk, the next report counts that disk as lost a second time, and its chunks with it. That needs a delay as long as the restart.

**Fix.** `close` counts what the answer to its own call says, if that is more. That answer cannot be older than the call.
Numbering the reports would also steady the console's count and end the last case, but it changes the message, and was not tried. Those two remain.
With `--give-up`, chunks that only that answer names are not counted as lost. They show as waiting again with the next report.

**Test.** TestAnOlderReportDoesNotHideWhatWaitsAtTheOtherOrigin.
