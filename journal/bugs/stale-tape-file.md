# A file with another second's bytes was archived as its own

**Found by** an outside test of the clients.

**How it showed.** Whole files of a tape were copied over later ones, as stale clusters may be after a power cut. The export had 3 s twice, and the sender exited with 0.

**Cause.** Nothing in a file said which second it was.

**Fix.** Its header has its name. A file with another's counts as lost. Files of the last release cannot be checked.

**Test.** TestAFileWithAnotherSecondsBytesCountsAsLost.
