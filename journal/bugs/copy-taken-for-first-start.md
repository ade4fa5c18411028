# A folder that was restored with its files' times could pass for one whose first start had failed

**Found by** a reader of the code, and reproduced by a test.

**How it showed.** With a key of an earlier release, a `cp -a` of the key and the lock made the origin skip its recovery, so it would have admitted a revoked station.

**Cause.** The check for such folders compared the lock's date with the key's, and a copy keeps both.

**Fix.** The lock must also have come to be on this disk at that time.

**Test.** TestAFailedFirstStartIsNoLostDisk. It used to stage the good case by setting the lock's date, which is just what a copy does. It now dates the key, and has the copy as a third case.
