# A file can be out of reach of everybody in one address family

**Found by** an outside test of the core. **This is still open.**

**How it showed.** Three keepers were behind IPv4 NATs and open over IPv6. A user with only IPv4 watched the show, and fetched none of 12 archived chunks.
A user with only IPv6 and no NAT64 fetched none from keepers that were open in both families. `get` said that the holders were down.

**Cause.** A keeper's record has one address, which is its IPv4 one if that is open. The count of hosts ignores the family.

**What changed.** The error now says that the holders are out of reach, which is true.

**Options.** Neither was built.

| Option | Verdict |
| --- | --- |
| Only IPv4 hosts count, if the link has a public IPv4 address | A show whose keepers are open only over IPv6 would stay on the origin's disk alone. That turns a file which some cannot fetch into one that can be lost. It does nothing for users with only IPv6. |
| Records have an address in each family, and each item has three hosts in each | This is the whole fix. It changes the signed records, the test of reach and placement, and needs up to six copies where few keepers have both. |

**Test.** TestAFileIsFetchedFromAnotherAddressFamilyThanItsHolders, which is expected to fail.
