# A keeper's first start deleted or overwrote its owner's JSON files

**Found by** an outside test of keepers.

**How it showed.** With an existing folder as `--data`, `played-songs.json` and `keepers-2026.json` were deleted, and another program's `settings.json` was overwritten. `verify --data` called the owner's `.json` and `.key` files damaged.

**Cause.** Any file that matched a loose pattern and did not parse as a record counted as a damaged record.

**Fix.** One table, in `internal/app/datadir/own.go`, has umbra's names. Discarding, verifying and the service's `chown` all go by it. A first start refuses a folder in which a file that is no record has one of those names. The same holds for the top of `archive/`.

**Other options and wrong turns.** Renaming the owner's file would have kept its bytes, but broken the program that it belongs to.

**Test.** TestAKeeperLeavesItsOwnersFilesAlone, TestAFirstStartRefusesAFolderWhoseFileItWouldOverwrite. TestAViewerDiscardsADamagedRecordOfWhatItPlayed demanded the deletion of a name that umbra never writes, and now uses one that it does.

**Cost.** Such a folder is refused until the file is moved. Once umbra has run in a folder, its names are its own, so a `settings.json` that is put there later still counts as damaged.
