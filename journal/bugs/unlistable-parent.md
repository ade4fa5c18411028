# A data folder below a folder of mode 711 could not be used

**Found by** an outside stress test. The key could not be saved.

**Cause.** The parent was opened to be synced, and that failure was final.

**Fix.** A parent that this user may not open or change is passed over.

**Test.** TestAFolderCanBeMadeBelowOneThatCannotBeListed.

**Cost.** A new folder's name in such a parent is left to the system's own writeback.
