# Authorising a station could fail while an origin started on a copied folder

**Found by** a whole run of the tests, in which TestAnOriginOnAnOldDiskDoesNotCoverWhatItForgot failed. It then failed 23 of 160 runs.

**How it showed.** `authorise` said that the station could not be recorded, because a temporary file of the seal had gone.

**Cause.** The command and the origin both found the folder to be a copy, and renewed its seal at once. One could also forget the station that the other had just recorded.

**Fix.** Whoever changes the seal, or acts on a broken one, holds a lock on a file beside it, and looks again once it has that.

**Test.** TestStationsThatAreAuthorisedAtOnceInACopiedFolderAreAllRecorded.

**Cost.** One more empty file in the origin's folder.
