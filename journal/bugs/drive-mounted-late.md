# A process that started before its drive was mounted took the real folder for its own

**Found by** an outside test of the operator's tools.

**How it showed.** An origin found no key, began another broadcast, and wrote that one's chunks into the real spool once the drive had come. After a restart they were archived, under numbers that were taken.
A keeper served none of the drive's shelves, gave no warning, and reported that it had retired.

**Cause.** When the folder at the path had changed, the process locked whatever was there now.

**Fix.** A folder with another key is neither locked nor written, and the warning says to restart. An origin cannot read its archive afresh, so it also refuses any drive that is mounted over that, and holds its writes in memory.
This builds on [the fix for unmounted drives](writes-below-the-mount.md).

**Other options.** Exiting would let a service manager restart it, but would end a show that is on air.

**Tests.** TestAFolderWithAnotherKeyIsNeitherWrittenNorLocked and TestAnOriginWritesNothingToADriveThatIsMountedOverItsFolder

**Cost.** The owner must restart the process. That also holds for an origin whose folder is copied to a larger drive while it runs.
