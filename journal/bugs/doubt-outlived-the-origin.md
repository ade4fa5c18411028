# A copy's doubt outlived an origin that had settled it

**Found by** the whole test run, in TestTheOriginRestartsOutOfReachAndItsClockStaysWrong. It did not show in 40 repeats, so the cause was found by reading, and then shown in a test of its own.

**How it showed.** An origin on an old copy reached its keepers, archived a file and was killed. `get --stream` then waited, and called the list short.

**Cause.** The first exchange gave the keepers a checkpoint with the doubt, and settled it for the origin. The checkpoint without it waited for the next round of gossip.

**Fix.** Before an item is called archived, its holders are given that checkpoint, and those of earlier runs whose doubt was taken back. If that fails, the next item tries again.
A keeper writes such a checkpoint to its disk before it answers. At first it did so only within 15 s, so a crash of the holders brought the doubt back.

**Test.** TestACopysDoubtDoesNotOutliveItOnceItHasArchivedAFile and TestTheEndOfADoubtOutlastsAKeepersCrash

**Cost.** The first item after such a start waits for one more exchange, and for 2 s at most.
