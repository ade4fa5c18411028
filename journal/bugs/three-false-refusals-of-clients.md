# `export`, `verify` and wget refused three things that were right

**Found by** an outside test of the archive's clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The documented `export --telescope ""` was refused. | One rule refuses empty values of all flags. | A flag can say that the empty value means something. | TestOnlyExportTakesTheStreamKeysEmptyName |
| `verify --dir` failed each file of a folder that is a symbolic link. | It read with the rules by which `get` writes. | It follows links, as `add` does. | TestAStationsFolderMayBeALinkToAnotherDisk |
| With the origin off, wget failed on each rerun for a file from the start of 1970. | Go's server sends no date for that second, and wget takes none for the one before. | A mirror dates both one second into 1970. | TestAFileFromTheStartOf1970HasADateInAMirror |

**Cost.** None.
