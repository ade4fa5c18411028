# A show that reached the backup first lacked its first two seconds

**Found by** an outside test of two origins.

**How it showed.** The encoder started, and the first origin got its stream some seconds later or not at all. The backup took over. Viewers and `export` had the source from 2.0 s on, and nothing was counted as lost.

**Cause.** With no chunk of the other run to go by, a takeover goes on from 1.4 s before that run's last slice. But an idle origin signs ticks right up to the takeover, so the backup passed over chunks that nobody had shown.

**Fix.** If the other's beacons say that it has no source and has signed no chunk, and this origin has neither signed nor heard of one, the run begins with the first chunk in its buffer.

**Test.** TestAShowThatOnlyTheBackupGetsBeginsWithItsFirstSecond. On real processes, the viewer and the export then began at 0.0 s.

**Cost.** Viewers get about 3 s at once at such a start, as they do at any takeover for a lost source.

**Limits.** The old rule still holds once either origin has signed a chunk that this one knows of, if the other has then restarted and signed none. Going back further there could repeat what the earlier run showed. That case was not tried.
