# A failed first start made the archive count as lost for good

**Found by** an outside test of the operator's tools. After a busy port at the very first start, `ls`, `get`, `publish` and `withdraw` always exited with 1.

**Cause.** The key was saved before the catalogue existed, and a key without a catalogue means a lost disk.

**Fix.** The empty catalogue is made before the key is saved. A folder that is already so has the same content as one whose key was restored, so file times decide, once, for keys without a checksum: the lock is as old as the key, and the mark of the lost disk is as old as `machine.key`, which the first successful start writes.

**Test.** TestAFailedFirstStartIsNoLostDisk, also for old folders, and for a restored key that must still count as a lost disk.

**Cost.** A few syncs at the first start. An old folder that was copied without its times needs the manual step in docs/fetch.md.

Saving the key last would have cured a busy port, but not a crash just after it.
