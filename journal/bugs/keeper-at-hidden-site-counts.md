# A keeper at a hidden origin's site counted as a host for everybody but that origin

**Found by** two outside tests. One of three other keepers retired with exit 0, `verify` found three copies, and an open partner of the hidden origin called seconds archived.

**Cause.** Others judge by the link, which has only doors.

**Fix.** The origin calls a keeper whose record has an address at either origin's site. That keeper then confirms nothing, and signs a record that is not open, so all treat it as they do one beside an open origin.
It asks every three ticks whether that is still so, since an origin that was rehearsed at home moves away. Neither call lets anybody test a guess at the origin's address, because both need the caller to be there.
TestAKeeperAtAHiddenOriginsSiteCountsOnlyOnceTheOriginHasLeft covers it.

**Still open.** The keeper counts from its start until that call, and does not store the word. Having every keeper ask first would load the doors, and an origin that stands by answers no keeper.
