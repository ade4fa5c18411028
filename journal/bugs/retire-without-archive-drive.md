# `--retire` reported success while the archive's drive was not mounted

**Found by** an outside test of the operator's tools.

**How it showed.** `archive/` was a mount point, or a link to one, and the drive was away. `--retire` said that others held everything and exited with 0, with all shelves still on the drive. A plain start began an empty archive on the disk below.

**Cause.** Only the data folder was checked for its drive. An empty `archive/` looked like a keeper that holds nothing.

**Fix.** `--retire` refuses a folder in which no store has been opened. If `archive/` is on another mount than the data folder, `drive.json` records that mount. An `archive/` with no shelves on any other mount then means that the drive is away, and the keeper warns and waits. An empty drive on the same mount is a replacement, and is used at once.

**Other options and wrong turns.** Device numbers do not tell a bind mount from the folder below it. Waiting at any empty `archive/` would have stopped keepers whose owners had emptied it on purpose. The first version waited only where no store had ever been opened. A review found that one start of an earlier release without the drive leaves such a store behind.

**Test.** TestAKeeperWaitsForItsArchivesDriveAndDoesNotRetireWithoutIt. Each half was seen to fail alone.

**Cost.** One more record and one small library. Somebody who gives the drive up and leaves an empty `archive/` must delete `drive.json`, as the warning says. A folder from an earlier release is protected from its first start with the drive.
