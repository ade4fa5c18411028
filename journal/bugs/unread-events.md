# Unread events stopped the archive

**Found by** an outside test of hangs and limits.

**How it showed.** An origin whose `--json` output was not read stopped archiving after 16,384 events, went on saying that all was safe, and ignored SIGTERM.

**Cause.** The queue of events made a writer wait when it was full, under the lock that the exit needed too.

**Fix.** A write never waits for room. The queue is bounded by bytes, and a `dropped` event stands where events were left out.

**Other options and wrong turns.** Keeping the bound of 16,384 and dropping would have cost a slow reader events during one large `add`.

**Test.** TestAnOutputThatHangsCostsOneShortWaitAndKeepsItsOrder, which now covers events as well as the log.

**Cost.** A reader that falls 64 MiB behind misses events, and is told so.
