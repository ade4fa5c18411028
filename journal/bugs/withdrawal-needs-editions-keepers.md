# No file could be withdrawn while an edition was out of reach

**Found by** the project's own tests.

**How it showed.** With an edition's keepers off, `withdraw` refused every file, also those in no edition.

**Cause.** The origin fetched each edition's list from keepers, to see whether the file is in it.

**Fix.** It keeps a copy of each list. It fetches those that it lacks in the background, so a backup and a restored origin have them too.

**Test.** TestAFileInNoEditionIsWithdrawnWhileTheEditionsKeepersAreOff.

**Cost.** About 170 bytes on the origin's disk for each file of each edition. An origin that has never been able to fetch an edition still refuses, and says why: it cannot know what that edition promises.
