# A failed first start lifted the hold on old secrets

**Found by** an outside test of the operator's tools.

**How it showed.** A saved key was copied into the folder of a start that had failed. The origin took the old token from anywhere.

**Cause.** The failed start had begun an archive with no owner, and the saved key took that for its own, whole archive.

**Fix.** A new broadcast's archive names its key from the beginning. Another key is refused there, and is told to use an empty folder.

**Test.** TestASavedKeyDoesNotTakeOverTheFolderOfAFailedStart.
