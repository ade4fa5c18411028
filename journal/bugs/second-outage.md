# `get` gave up at once on a second outage, and never on a busy holder

**Found by** reading, and then in a separate trial on real processes: with the keepers off twice for 16 s, 7 of 60 files failed. The project's own records admitted the endless wait.

**Cause.** One allowance of 20 s served the whole run, so that a thousand lost files would not each be waited for. A busy answer reset the count of tries.

**Fix.** The wait is now counted for each shelf and for each holder, and ends when the holder delivers anything. So one outage is still waited for only once.
The same count ends a fetch after 10 minutes of nothing but "busy", and a search has that bound too.

**Tests.** TestEachOutageIsWaitedForAnew, TestOneOutageIsWaitedForOnceHoweverManyFilesItHolds and TestAHolderThatIsAlwaysBusyIsGivenUp.

**Cost.** A client that gets no piece for 10 minutes in a real crowd must be run again.

**A wrong first try** kept each shelf's own wait running while it queued behind others between the outages, and 6 of 12 files still failed.
