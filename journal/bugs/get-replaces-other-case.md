# `get --replace` overwrote another frame on a drive that ignores case

**Found by** an outside test of the archive's clients.

**How it showed.** A folder on exFAT had `m31.fits`. `get LINK east/M31.fits --replace` overwrote it, and exited with 0. On such a drive, `verify --dir` also failed a good frame whose folder was spelt as another's.

**Cause.** `get` knew only the names that it had been asked for. `verify` looked for the other spelling on the disk, which keeps only one for a folder.

**Fix.** On such a drive, `get` looks the name up in any case before it replaces a file, and keeps one that is another item. `verify` takes a marked name whenever the list has the name in another case.

**Tests.** TestAnItemInAnotherCaseIsNotReplaced and TestAMarkedFilePassesIfAnotherItemHasItsNameInAnotherCase

**Cost.** On Windows, macOS and cards, each replaced file takes one or two more searches.

**What a test of this fix found.** A withdrawn frame was protected from its correction in another case. Only listed items count now. Only the outside script shows that.
