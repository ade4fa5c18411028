# One keeper that had missed the new secrets confirmed the old ones

**Found by** an outside test of the operator's tools.

**How it showed.** An origin was restored from its first key while only that keeper was on. It took the leaked token.

**Cause.** The hold ended with the archive's recovery, which may miss two keepers. That suits a revocation, which is on three hosts. An end or a new secret can be on one.

**Fix.** The keepers end the hold only once all that could have such a decision have been read, or one that has been on ever since the last checkpoint.

**Not chosen.** Always reading all of them would make every restore in a large archive wait for the operator, with the show off air.

**Test.** TestAKeeperThatMissedTheNewSecretsDoesNotConfirmTheOldOnes.

**Cost.** If no keeper has stayed on and one is off, the operator must confirm the secrets. A keeper that stayed on but was cut off from all who know better still confirms them.
