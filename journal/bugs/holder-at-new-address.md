# The last holder had a new address, and `get` did not try it

**Found by** an outside test of the archive. With the origin and two holders off, the third came back at another address, which the link named. `ls` worked through it, and `get` failed.

**Cause.** Fetches dialled only the addresses in records and entries. A keeper learns its own address from other peers, so a lone one goes on announcing the old.

**Fix.** An endpoint remembers which key answered at each of the link's addresses, and every look-up of holders prefers that to a record. This covers `get`, `status`, `verify` and the pages.
Before a fetch gives up, it also asks those keepers outright, since a lone keeper cannot announce new shelves either.

**Test.** TestAHolderIsFoundWhereALinkHasLedToIt. **Cost:** none that was measured.

Redirecting every call to the new address was considered and dropped. Acknowledgements and tests of reach must mean the address that they name.
