# Two starts from one copy of a disk can share a chunk number

**Found by** the developers, by calculation. This bug is open.

**How it shows.** Two runs start from one copy, with their clocks at the same second, and never hear of each other. Their shows of three hours then share numbers once in 25,000 times with a new key, and once in 350 with a key that is a year old.

**Why there is no fix.** Two machines in the same state differ only by chance, and a number must stay below 2^53. [The design](../numbers.md) has the options.

**Test.** TestManyRestoresOfAnOldSnapshotShareNoNumber, which is expected to fail.
