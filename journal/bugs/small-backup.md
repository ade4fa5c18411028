# A small backup turned a short freeze into lost seconds

**Found by** an outside test of two origins.

**How it showed.** A freeze of 1.7 s cost most viewers up to 13 s when the backup was on a home line. With no backup it cost nothing.

**Cause.** The first origin was back at once, but took no children for 10 s, and the backup could feed three.

**Fix.** The stronger origin [relays while it stands by, and relieves a backup that is overrun](../who-acts.md), which also lists the wrong turns.

**Test.** TestANeedlessTakeoverByASmallBackupCostsNothing, TestTheStrongerOriginRelaysWhileItHasNoSource.

**Cost.** A hand-back may come before its 10 s, and then sends three chunks twice. A cut of 3 s can still cost a few chunks.
