# After "Keep the old stream key", a removed telescope's key came back

**Found by** an outside test of restoring, in two ways.

1. Any viewer that joined after the click released all held telescopes. The click let the record take new peers, and the loop that waits for an earlier peer read that record.
2. An outdated keeper brought a telescope after the click, and its key was not held. The click held only the names that were known then, and a key alone knows none.

**Fix.** The earlier peers are fixed at the start. The click has a date, and every telescope that was added before it is held until it is named or the peers answer, whenever the origin learns of it.
The date is a decision, so the other origin, whose hold may have ended on this one's word, goes by it too.

**Not chosen.** Leaving such telescopes in the log unread would have been less code. But they would then be missing with no word, where now the console lists them with a button.

**Tests.** TestOnlyAnEarlierPeerReleasesTheTelescopesThatTheOperatorHasNotKept and TestATelescopeThatAnOutdatedKeeperBringsAfterTheOperatorsWordIsHeld. No test has the second case at two origins.

**Limit.** A restored computer whose clock is behind the date of a telescope's addition takes that telescope for a new one.
