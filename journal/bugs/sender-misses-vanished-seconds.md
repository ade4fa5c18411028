# A sender did not notice that files had vanished

**Found by** an outside test of sending from the field.

**How it showed.** Three files were removed between two starts. The second start delivered the rest, and exited with 0.

**Cause.** The folder's listing was taken for what is owed.

**Fix.** The tape's note lists the seconds that are owed. One is entered after its file is synced, and taken out before its file goes.

**Test.** TestSecondsWhoseFilesHaveVanishedCountAsLost.

**Cost.** About two more writes and syncs of one sector each second. If the owed seconds fall into more runs than the sector holds, the shortest runs are not listed.
