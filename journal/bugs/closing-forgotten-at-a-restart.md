# Keepers forgot the closing when they restarted

**Found by** an outside test of the archive.

**How it showed.** An origin that was restored from its key archived chunks on restarted keepers of a closed archive.

**Cause.** Loading the catalogue found the record, and did not copy that finding.

**Fix.** It does now.

**Test.** TestAKeeperOfAClosedArchiveAcknowledgesNothingToAnOriginThatMissedIt.

**Cost.** None.
