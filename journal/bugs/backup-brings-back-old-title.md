# With no keepers, a returning backup brought back an old title after a restore

**Found by** a reader of the fix for [lost decisions](restore-loses-decisions.md).

**How it showed.** The title was changed while the backup was off. The first origin was then restored from its key, and learnt the title from its viewers. When the backup returned, its older title won.

**Cause.** The stream's notes did not say when anything was decided. The title in them could be older than the backup's or newer, so it ranked below every decision.

**Fix.** The decisions themselves follow the line that viewers show, with their versions: the title, the countdown, and then the latest announcement, markers and telescopes, removals included. A restored origin merges them like any others.

**Not chosen.** One date for the whole of the notes would let a new marker make an old title win. Dates inside the JSON would have shown in `/status`.

**Cost.** Up to 600 bytes every other second. About a dozen decisions fit, and earlier ones still rank low.

**Tests.** TestATitleThatViewersRecall, TestViewersRecallWhatWasMovedClearedAndRemoved and TestNotesFitWhateverIsDecided.
