# A server that hid an origin sent more than its upload limit

**Found by** an outside check of the record. With `--max-upload 2Mbps` and three senders at its door, a server sent 4.1 Mbps, and 6.2 in its busiest second.

**Cause.** Forwarding was charged to the limit afterwards, and never refused.

**Fix.** All that a server forwards, but beacons and knocks, passes one bucket at 90% of the limit, and a door's budget is at most 80% of it.
That alone would leave senders at a door that answers and cannot carry them. So such a server says that it is narrow, and the origin has its door rest while a wider one is open.
TestAServerForwardsNoMoreThanItsLimitInAnySecond and TestANarrowServersDoorIsUsedOnlyWhileNoWideOneIsOpen cover it.

**Cost.** If all servers are too narrow for the senders, viewers now lose seconds where the limit was broken before.

**Still open,** from a review by reading, and with no test. Both doors and both directions share the bucket with no precedence, so load at one door can drop a sender's packets at the other.
A narrow door also rests when the wide one is closed for TCP, since the knock tests only UDP.
