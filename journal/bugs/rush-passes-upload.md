# A rush pushed the origin over its `--upload`

**Found by** an outside check of the promises, in which a backup sent 10.92 Mbps against 10.

**Cause.** Only the pacer held a declared upload. Answers were charged to it and never waited, so a burst of them was paid for in the next second, and the present one went over.

**Fix.** The count of the last second, which holds `--max-upload`, now holds `--upload` too. The stream waits, and answers to strangers are dropped, if they would pass it.
A peer's messages to its own children are never dropped, because they would take that for a failure. They have the 1% by which the count is longer than a second. The archive still counts its bytes after it has sent them, and gives way at 95%.

**Failed attempt.** Keeping 3,000 bytes of each second free, as `--max-upload` does, made an origin of 1.2 Mbps too slow to catch a child up. Two transcripts failed. Keeping 0.5% or 1% free held the stream back at large origins too, whose pacer was enough.

**Test.** TestARushDoesNotPushAFullOriginOverItsUpload sent 88,411 bytes in a second against 75,000. It was an expected failure, and is now an assertion.

**Cost.** In a second that is full, some joiners must ask again. A full origin can leave up to one slice of a second unused, which is 1% at 10 Mbps.
