# A list claimed to be complete for a time in which the other origin had archived a file

**Found by** an outside load test with overlapping faults of two origins, once in five runs.

**How it showed.** A keeper's list was "complete" from 64 to 71 s and from 72 to 79 s, and lacked a file that was archived at 76 s.

**Cause.** A span spoke only for the run that signed it, but readers took it for the whole archive. Both origins acted in a split. The keeper had
the backup's span and the start of the first origin's, which looked just like a restart.
The first guess, from reading, was that a span grew over the time spent standing by. That was true too, but the record shows that it was not this case.

**Fix.** A span now speaks for both origins. It grows only to the time at which the signer last had the other's whole catalogue, or that of all
keepers but two hosts. The checkpoint says that there have been two origins, so a restarted one is as careful.

Naming the origin in each span would have left readers with no usable answer. Ending the spans at a takeover would have ended them for good once a backup is retired.

**Tests.** TestAListIsNotCompleteForATimeInWhichTheOtherOriginMayHaveArchived and TestAnOriginThatRestartsRemembersThatItHasABackup.

**Cost.** With two origins "as of" is up to 3 s older. While the other origin is silent, the one that acts calls up to five keepers a second.
If three hosts that were keepers are out of reach as well, "as of" stands still, which in a large archive lasts until the other origin returns.
Three keepers that joined only on the far side of a split cannot be allowed for: nothing on this side shows that they exist.
