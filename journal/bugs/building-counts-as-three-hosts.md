# Keepers in the origin's building counted as three hosts

**Found by** an outside test of the core.

**How it showed.** The link had a name that led to a private address inside the building, or a public and a private address. Three keepers on that network acknowledged every chunk, the console said `safe`, and nobody outside could fetch one.

**Cause.** One private address for the origin made the whole broadcast a private one, in which each private address is a host.

**Fix.** The origin counts no keeper at a private address if the link has a public IPv4 address, or has a name and a viewer or keeper has connected from one. A public IPv6 address does not decide it,
because a rehearsal on a home network has those too. Keepers at first went on counting such copies among themselves, which was [a bug too](building-counts-among-five.md).

The console then said nothing of those keepers. Its `unreachable` was always 0, since it was counted among the keepers that can be reached. It is now counted from the whole roster.

**Tests.** TestAPrivateAddressIsNoHostIfTheLinkMayBeUsedFromTheInternet and TestOnlyThreeReachableHostsMakeAChunkArchived.

**Cost.** Such a broadcast needs three keepers outside the building. Until the first peer comes from outside after each start, a name cannot be told from one that is used only inside, and keepers there still count.
