# A sender called seconds lost while their card was away

**Found by** an outside test of sending from the field.

**How it showed.** The card was away for 6 s as the line returned. The sender gave up 5 s whose files were whole.

**Cause.** A missing file counted as lost, though the whole folder was missing.

**Fix.** It counts only in the folder that the sender has last read. A drive that is away is waited for, and `send-disk` says so.

**Test.** TestACardThatIsAwayIsWaitedFor.
