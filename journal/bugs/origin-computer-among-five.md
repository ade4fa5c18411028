# A keeper on the origin's computer counted among the five copies

**Found by** a review of earlier fixes, by reading.

**How it showed.** With such a keeper among a file's five holders, repair made no fifth copy elsewhere.

**Cause.** The keeper confirmed nothing, but repair goes by the roster's claims.

**Fix.** Each keeper's policy knows the origin's computer from the latest checkpoint, and leaves that holder out when it judges a shelf. The origin also no longer counts it among the three that have a revocation or withdrawal.

**Test.** TestAKeeperOnTheOriginsComputerIsNoneOfTheFive

**Cost.** One more copy of each shelf that such a keeper holds.
