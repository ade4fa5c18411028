# `get --replace` put a withdrawn version over its correction

**Found by** an outside test of the archive.

**How it showed.** With the receipt of the wrong version, `get` overwrote the correction and exited with 0.

**Cause.** It kept the file only if the list called the item older, and a withdrawn version is not listed.

**Fix.** The item must now be the one that the list gives the name. If all versions are withdrawn, it must be the newest of those. The check is made again just before the rename. `get` also keeps a link that leads nowhere, and an edition's file that it cannot read.

**Test.** TestAWithdrawnVersionNeverReplacesALaterOne

**Cost.** A file that is replaced is read and looked up twice.
