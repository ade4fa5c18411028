# The backup was called ready while a takeover would have cost two seconds

**Found by** a new test of the independent check, with real video and feeds that arrive at different times.

**How it showed.** The first origin got the feed 1.5 s after the backup, and was killed as soon as both consoles said "ready". Every viewer skipped 60 pictures, in 8 of 8 runs.

**Cause.** The later origin dates its chunks back only once it has measured the skew on two chunks. Until then the backup's dates for the next chunks lie before that of the last one played, so viewers took them for repeats. "Ready" asked only that the pictures match.

**Fix.** `Buffer.Ready` also wants the two dates of the newest matched chunk to agree within a second. Beacons and the status report that.

**Other options and wrong turns.** The backup could have dated its chunks forward to match. That would call video younger than it is known to be, against promise 2. The first guess was that the backup had chosen the wrong chunk, but its plan was right.

**Test.** TestABackupIsReadyOnlyWhenViewersWouldTakeItsNextChunk, and TestTheExportIsWhatViewersPlayed, which failed before the change.

**Cost.** With feeds over a second apart, "ready" comes about 2 s later. A takeover in those first seconds still skips as much as the feeds are apart.
