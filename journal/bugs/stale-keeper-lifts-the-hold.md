# One keeper that had missed the new secrets confirmed the old ones

**Found by** an outside test of the operator's tools.

**How it showed.** An origin was restored from its first key while only that keeper was on. It took the leaked token.

**Cause.** The hold ended with the archive's recovery, which may miss two keepers. That suits a revocation, which is on three hosts. An end or a new secret can be on one.

**Fix.** The keepers end the hold only once all that could have such a decision have been read, or more that have been on ever since the last checkpoint than are unread.

A tester broke the first version, which took one such keeper, in four ways. A keeper that had slept counted. So did one that came after a failed first start, whose checkpoint was taken for the lost disk's.
A restart during the hold was taken for the operator's vouching, after which keepers could never end it. And a dead keeper's timeout made the hold outlast ffmpeg's wait.
The folder now notes when the hold began and that keepers ended the recovery, and the calls stop as soon as enough have answered.

**Not chosen.** Always reading all of them would make every restore in a large archive wait for the operator, with the show off air.

**Tests.** TestAKeeperThatMissedTheNewSecretsDoesNotConfirmTheOldOnes, which restarts the origin too, and TestOnlyMoreKeepersThanAreUnreadAnswerForThem.

**Cost.** If as many keepers are off as have stayed on, the operator must confirm the secrets. Two that were both cut off from a third that knows better still confirm them.
