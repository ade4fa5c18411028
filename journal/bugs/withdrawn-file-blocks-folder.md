# A withdrawn file kept `get` from making a folder of its name

**Found by** an outside test of the operator's tools.

**How it showed.** `get --replace` exited with 1, and said that the file exists.

**Cause.** Only listed files were moved aside for a folder.

**Fix.** A withdrawn one gets its marked name too, if it still has the bytes that were fetched.

**Test.** TestAWithdrawnFileMakesWayForAFolderOfItsName

**Cost.** None.
