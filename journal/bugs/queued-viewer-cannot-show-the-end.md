# An origin on an old disk reopened a broadcast whose end only queued viewers knew of

**Found by** the project's own tests, as a known issue.

**Cause.** An origin learns of an end that its disk lacks from a signed slice, which a returning viewer shows. A queued viewer heard of the end in a bulletin, and had no slice.

**Fix.** An answer that tells of the end and offers no place now carries the proof of such a slice. The viewer checks it, shows it to origins until it hears of a reopening or gets a newer slice, and saves it as any viewer does.

**A regression,** found by an outside test of this fix. A reopening dropped only the proof in memory. If the viewer had restarted since the end, it showed the saved one for good, and an origin that was restored from its key ended a live show.
Now a viewer that is told to queue deletes a saved end. It stops showing that end once an origin has seen it and still answers that the broadcast is open, so an origin on an old disk gets it first.
The tests are TestARestartedViewerInTheQueueShowsAnEndOnlyUntilItHearsOfAReopening and TestAQueuedViewerKeepsNoEndAfterAReopening. Until it plays again, such a viewer has no slice with which to show a restored origin the numbers that are taken.

**Not chosen.** The viewer could show the bulletin. With one origin that names no epoch, which the origin needs to tell an old end from a new one, and there would be a second kind of proof to weigh.

**Test.** TestAQueuedViewerTellsAnOriginOnAnOldDiskOfTheEnd, with and without a reopening that the viewer has heard of.

**Cost.** After the end, 134 bytes and one signature check every 10 s for each queued viewer. Such a viewer that is switched off across a reopening now brings an old end back, as one that had the stream does. That holds only at an origin that has lost the reopening, and until any peer shows a later slice.
