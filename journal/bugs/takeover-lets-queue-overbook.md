# After a takeover the queue was let in on both origins' uploads

**Found by** an outside test of the tree.

**How it showed.** Two equal origins were full with 7 viewers. After a harmless takeover 13 watched. When either origin then died, 4 or 5 of them stayed behind for good.

**Cause.** The origin that stands by keeps its children until they climb to the other's free slots. The gate gave those slots to the queue first.

**Fix.** The origin that acts holds one permit back from joiners for each viewer that the other feeds, up to its own number of slots.
A first version had the weaker origin hold one for each of its own children while it acted. It then gave half of its slots away.

**Cost.** A full broadcast no longer grows after a takeover.

**Test.** TestAHarmlessTakeoverLetsNoMoreInThanOneOriginCarries.
