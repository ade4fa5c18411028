# An origin whose address changed with no break got no more decisions

**Found by** an outside test of the tree behind routers.

**How it showed.** The backup's line got a new address within 3 s. The other's card went on saying "ready", but a new rate never arrived, and the backup later took over at the old one.

**Cause.** A beacon from a new address was put down to an origin with several addresses, for as long as it was present. It stayed present, because its stale beacons were answered where they came from. Those answers carry no decisions.

**Fix.** The new address is taken as soon as a beacon shows that its sender has heard nothing for a second.

**Test.** TestDecisionsReachAnOriginWhoseAddressHasChangedWithNoBreak.

**Cost.** Decisions still reach an origin that has moved about a second late. One that has several addresses may be addressed at another of them after any silence of a second, and its viewer is then told of the new address too. There are no more bytes on the wire. It was not measured.
