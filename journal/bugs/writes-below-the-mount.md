# A keeper and an origin took the folder below an unmounted drive for their own

**Found by** a separate reading of the code, and then reproduced with real processes and bind mounts.

**How it showed.** A keeper's folder had been copied to a larger drive, which was mounted over the old files. The drive was unmounted for 12 s of a show.
The keeper gave no warning and acknowledged 12 chunks, which were called archived. When the drive returned, it had none of them.
With an empty mount point it acknowledged nothing, but wrote its lists there.
An origin whose drive was unmounted called a chunk that waited in its spool lost, and did not archive it when the drive returned.

**Cause.** Every file is opened by its path. The keeper only asked, once a second, whether some data folder was at that path, and the origin took "no such file" for a loss.

**Fix.** `drive.Folder` follows the folder's identity and its mount, and `drive.Guard` asks it before and after each operation of the archive.
While the folder is missing, or lies on another mount than one below its own, operations fail with an error that does not mean "no such file".
So the origin holds its writes in memory and reads its spool later, and the keeper waits. A keeper that finds any other folder at the path reads it afresh. The data folder's records follow the same rule.

**Other options.** Holding the folder open would keep the drive from being unmounted. Device numbers alone would refuse a drive that is plugged in again.

**Tests.** TestAKeeperAcknowledgesNothingBelowItsUnmountedDrive, TestAKeeperReadsAFolderAfreshThatReplacesItsOwn, TestChunksThatWaitOnTheOriginsUnmountedDriveAreNotLost and TestNothingIsSavedInACopyBelowAnUnmountedDrive. Each failed without the fix.

**Cost.** Two `stat` calls for each operation on a name. A process whose `archive/` is deleted, or moved to an unrelated drive, waits until it is restarted.

**What it cannot tell.** A keeper that *starts* on the old copy, with its drive not yet mounted, sees a folder that was restored. It uses that, and goes over to the drive when it appears. The others then replace what it had taken.
