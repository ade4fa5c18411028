# A drive that hung stopped a keeper, with no warning

**Found by** a reading of the code from outside, and then by an outside test on real processes. `/status` hung, and so did `get` for sound files that the drive could still read.

**Cause.** The store created and deleted files under the lock that every read takes.

**Fix.** The lock is never held across I/O. A task that never touches the drive warns when any operation has taken three ticks.

**Test.** TestTheStoreReportsWhileItsDriveHangs and TestAKeeperWhoseDriveHangsReportsAndSaysSo.

**Cost.** Two short locks for each of a keeper's disk operations.
