# A keeper with a short catalogue made a slow keeper's list fail

**Found by** an outside test of the archive.

**How it showed.** `ls` worked with the slow keeper alone, and failed after 9 s beside the other.

**Cause.** Once two hosts had answered, the signed logs were read for only 2.4 s, as if one could only be a little ahead.

**Fix.** With no origin to ask, a reader takes its full minute whenever something signed lies beyond the second host, and keeps what it has read.

**Test.** TestAKeeperThatIsFarBehindDoesNotSpoilASlowOnesList

**Cost.** Such a list fails after a minute if the keeper stalls. An unsigned claim still costs only 2.4 s.
