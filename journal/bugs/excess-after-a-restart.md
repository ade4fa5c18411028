# A restarted origin counted the other's unfinished entries as archived

**Found by** the simulator's random schedules with two origins.

**How it showed.** The console showed 21 items as archived for 3 s, when 19 were.

**Cause.** The other origin's entries [counted only on its word](counts-of-the-other-origin.md), but only once that run had reported. After a restart, keepers brought its entries while it was cut off, and all counted at once.

**Fix.** The other origin's latest run is known from its checkpoints too. Its entries beyond its checkpoint wait for its word, or for that of three holders.
The first fix left half a second, until the checkpoint had been looked at. So in a broadcast with two origins, no entry counts before that.

**Not chosen.** Doubting the last entries of every earlier run would ask their holders again at each start, and count too few for good once those have left.

**Limit.** An unfinished entry that is followed by a finished one lies inside the checkpoint, and counts until its origin is heard.

**Tests.** TestTheOtherOriginsEntriesWaitForItsWordBeforeItHasBeenHeard and TestAnEntryThatComesAheadOfItsCheckpointWaitsForTheNextReview. The schedule that showed it has no excess with the fix, on the code of that day.

**Cost.** With two origins, a restarted origin's console counts too few items for a while: none until it has looked at the checkpoints, which took half a second, and the other origin's last entries only once that origin or three holders have answered. The extra questions to holders were not measured.
