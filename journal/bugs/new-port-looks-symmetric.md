# A new port at its NAT ended a home's relaying

**Found by** an outside test of the live tree, on real processes.

**How it showed.** After a router gave a relay another port, it called itself symmetric for good, and joiners queued beside its slots.

**Cause.** It compared the port that a peer saw now with the one that the origin had seen long before.

**Fix.** If that was over 5 s ago, it asks the origin again, and keeps asking until it has an answer. If the origin sees the port that the peer saw, the NAT is an ordinary one.

**Tests.** TestANewPortIsNotASymmetricNAT.

**Cost.** One more question from a program that finds a symmetric NAT late.
