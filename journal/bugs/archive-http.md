# The archive's HTTP answers queued up, hung, or said the wrong thing

**Found by** outside tests, in a browser, and by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the keepers down, ten requests waited for each other, 11 s each. | Each repeated the failed search under a lock. | Those that waited share the failure, in the cache and in the first greeting of keepers. | TestRequestsThatWaitedForASearchShareItsFailure |
| A paused download held a connection for ever. | No write had a deadline. | Each 32 kB of every answer has 2 minutes. | TestAnAnswerEndsOnceItsClientHasStoppedReading |
| A ZIP of ticked files had more or fewer than its label said. | Ticks were hashes, which files can share. | A tick names one item, and one that is gone gives 410. | TestTheArchivesFilesAnswerOddRequestsRightly |
| A ZIP of over 200 files broke off with no reason. | Only the first page was checked. | All files are checked before the answer begins. | TestALongZIPIsRefusedAtOnceIfItsLastFileCannotBeFetched |
| A damaged `.fits.gz` gave 503. | Only some faults of a file were recognised. | Any failure that is not the fetch's gives 415. | TestTheArchivesFilesAnswerOddRequestsRightly |
| `Range: bytes=-0` got a malformed 206. | Go's `ServeContent` does that. | It gives 416. | The same |

**Cost.** A download that is paused for over 2 minutes must be resumed. A large ZIP begins up to 8 s later.
