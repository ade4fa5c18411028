# A keeper on a read-only drive served nothing

**Found by** an outside test of the archive. It ran, with a sound copy, and `get` failed.

**Cause.** Each log was opened for writing, to sync it, and folders were made and synced before they were read.

**Fix.** On a disk that allows no change, logs and folders are only read.

**Test.** TestAKeeperThatStartsOnAReadOnlyDriveServes.

**Cost.** None.

The first form changed `disk.Folder` itself. The origin's write-behind layer then believed that a folder had been made, and an existing test failed. The tolerant form has its own name.
