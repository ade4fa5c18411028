# After a short drop, a sender sent several copies for good

**Found by** an outside record of a show with hidden origins, in 5 of 5 runs. After drops of 3 s, `umbra send` had up to five connections to two origins, and filled its line. Viewers lost 17 to 29 s. An open origin with two addresses had it too.

**Cause.** A new connection was dropped only if another to the same origin answered at that instant. When the line came back, a handshake at another address won, and the old connection then recovered beside it.

**Fix.** Adopting a connection closes every other to the same origin, as it always did at the same address.

**Test.** TestASenderKeepsOneConnectionToAnOriginWithTwoAddresses.
