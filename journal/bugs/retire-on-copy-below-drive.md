# A keeper that started without its drive retired the earlier copy below it

**Found by** an outside test of the operator's tools.

**How it showed.** `archive/` had been copied to a drive, which was mounted over the original. Started without the drive, `--retire` handed over the old copy and exited with 0, while three acknowledged files were still on the drive. It also deleted `drive.json`.

**Cause.** [The earlier fix](retire-without-archive-drive.md) believed `drive.json` only if the folder had no shelves.

**Fix.** A folder that lies below the recorded mount point, while nothing is mounted there, is never used. `--retire` checks that before it changes anything, and so does `verify --data`, which had called the old copy sound. A drive that is mounted while the keeper runs is now recorded too.

**Other options.** Waiting whenever the mount differs would stop a keeper whose owner has moved the shelves to another drive, and changed the link.

**Test.** TestAKeeperThatStartsOnACopyBelowItsDriveNeitherUsesNorRetiresIt

**Cost.** Somebody who gives the drive up, and copies the shelves back to the same path, must delete `drive.json`, as the warning says.

**What it cannot tell.** If the whole data folder is on the drive, the record is too. A copy below it then looks like a folder that was restored.
