# A camera with a slow clock fell ever further behind

**Found by** a review of the change that dates chunks by their timestamps, and an outside test of the encoders.

**How it showed.** With 29 pictures a second stamped as 30, every viewer said `behind` after four minutes, of fresh pictures. A reopening discarded that many seconds of new video. After 30 s of lateness the backup's buffer held one chunk, so a takeover lost seconds.

**Cause.** Only lateness that stayed within 50 ms for 4 s was forgiven. The buffer and the takeover also judged chunks by their dates, though a source that stays late has no newer ones.

**Fix.** The origin fits the last 4 s of arrival times to the timestamps and to the bytes. If the timestamps predict them at least twice as well, and run at 90% of real time or more, the lateness is the clock's. The buffer keeps what *came* in the last 30 s, and a takeover allows for a source's standing lateness. See [the design](../source-time.md).

**Other options and wrong turns.** A wider tolerance alone would call a line that is 4% too slow live. The first version judged drift across a stall, and forgave a second of a true backlog.

**Test.** TestASlowClockIsToldFromABacklog and TestATakeoverFromASourceThatStaysLateLosesNothing.

**Cost.** An encoder that queues its input and makes 90 to 99% of real time looks the same. So the lost time [counts towards a viewer's lag](queueing-encoder-passes-for-live.md), though not towards the date.
