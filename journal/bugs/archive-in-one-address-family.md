# A file could be out of reach of everybody in one address family

**Found by** an outside test of the core. **It is still open for the time when the origin is off.**

**How it showed.** Three keepers were behind IPv4 NATs and open over IPv6. A user with only IPv4 watched the show, and fetched none of 12 archived chunks.
A user with only IPv6 and no NAT64 fetched none from keepers that were open in both families. `get` said that the holders were down.

**Cause.** A keeper's record has one address, which is its IPv4 one if that is open. The count of hosts ignores the family.

**Fix.** When a fetcher has no holder left but silent ones, it asks the peers that it has reached in the other family to pass its requests on.
A keeper or an origin that has both families then fetches the manifest and the pieces for it. They are verified as ever. Such a *bridge* calls only keepers in its roster, and only those of the caller's other family.

A separate check of this fix found two holes. A retired holder that still answered kept any bridge from being tried. And a viewer that had once reached a family never used a bridge for it, even after it had lost that family.

**Cost.** The origin passes on at most 128 KiB a second for all callers, which is too slow for a replay as it plays. A keeper that bridges spends its own traffic, within its limits.
The first shelf waits 5 s for its dials to fail. A fetch whose holders have just gone can take up to 15 s longer to fail, if the fetcher has reached peers in the other family.

**What is left.** With the origin off, a link that names only keepers of the other family leads to nobody. Writing both addresses of each keeper into the link by hand did not help:
the list then fails as incomplete, since it cannot reach the keepers at their recorded addresses. `verify` and `add` use no bridge.
[A later fix](keeper-called-in-one-family.md) has keepers that are open in both families called in either, so an address that is written by hand now helps.

| Option that was not built | Verdict |
| --- | --- |
| Only IPv4 hosts count, if the link has a public IPv4 address | A show whose keepers are open only over IPv6 would stay on the origin's disk alone. That turns a file which some cannot fetch into one that can be lost. It does nothing for users with only IPv6. |
| Records have an address in each family, and each item has three hosts in each | This is the whole fix. It changes the signed records, the test of reach and placement, and needs up to six copies where few keepers have both. |

**Tests.** TestAFileIsFetchedFromAnotherAddressFamilyThanItsHolders, in both directions and with one holder down, TestAKeeperWithBothAddressFamiliesPassesAFileOn,
TestAFileIsFetchedFromAnotherAddressFamilyThoughARetiredHolderAnswers and TestBridgesAreOfferedForAFamilyThatWasReachedOnceAndMayBeLost. TestKeepersWithBothAddressFamiliesServeBothWithoutTheOrigin failed until [links named both families](../hosts-that-strangers-reach.md).
