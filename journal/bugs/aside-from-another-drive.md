# Files could not be set aside from an archive on another drive

**Found by** a review of earlier fixes, by reading.

**How it showed.** With `archive/` a link to a drive, a new broadcast moved the link away and filled the system's disk instead. Single shelves of another broadcast could not be moved at all, so the keeper did not start.

**Cause.** Setting aside was one rename for each name, with the archive's folder as one name.

**Fix.** The folder stays, and its contents move. What cannot be renamed is copied, synced and then deleted. A file marks a return that has begun, so that the next start finishes it.

**Test.** TestAnArchiveOnAnotherDriveIsSetAsideAndTakenBack and TestFilesOnAnotherDriveAreSetAsideAndAllComeBack

**Cost.** The data folder's drive needs room for what is set aside. If it has none, umbra does not start, and loses nothing.
