# A clean stop lost files that waited for their turn at the disk

**Found by** the whole test run.

**How it showed.** An origin had set 584 s aside, and only 175 were on its disk after the stop.

**Cause.** While all 16 writers were busy, the last flush passed over the other files, and still reported success.

**Fix.** The flush does not wait for a turn.

**Test.** TestFlushWritesWhatWaitsBehindBusyWriters, TestAFileThatIsSentAtOnceIsNotCalledLiveAndAStopCountsItsRest

**Cost.** The stop takes as long as those writes do.
