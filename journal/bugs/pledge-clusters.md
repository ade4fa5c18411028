# A pledge of 70 MB took 86 MB

**Found by** an outside test of the archive. The drive had clusters of 128 KiB.

**Cause.** The store counted bytes.

**Fix.** Shelves count in whole blocks, with their names, and each other file counts one block more. On Unix the block is what the archive's own folder takes, because `statfs` reports 4 KiB on ext4 with large clusters, and a transfer's size on network drives.

**Test.** TestAPledgeCountsWholeClusters. On a real drive the folder took 67.2 MB.

**Cost.** About 100 kB of each pledge on an ordinary drive, and 2 kB a shelf on average. A keeper that was full hands a little over after the upgrade.

The first form broke halves, which are recognised by their exact size, and asked the store for the rounded one.
