# Two things that keepers must tell about strangers

## A router that filters only by address

**Found by** a review of the design. The test of reach came from a new port at an address that the keeper had written to, so such a keeper counted as a host, and no fetcher got in.

A keeper writes to all the others, so a small archive has no stranger. One attempt had the keeper make a stranger, and was undone.
In it, the keeper opens a spare port and writes from there to one host. If that host gets in and a second does not, the router is of this kind.
That must happen twice, and is tried again every 30 s. A review found that one lost probe had been enough to shut an open keeper out for six minutes.
The keeper's own port may be forwarded all the same. So it counts as unreachable, calls the second host no more for 115 ticks, and then asks that host, from a spare port, to call it.

| Option | Verdict |
| --- | --- |
| A prober passes the request on to a third peer | The keeper has written to that one too. |
| Another peer introduces each fetcher | [Built later](bugs/filtered-holder-cannot-be-fetched.md). It fails when the keeper is the last program up. |
| The spare port alone | A keeper with a forwarded port behind such a router would never count. |
| **The spare port, and then silence** | Built, since it needs no new call, and undone. |

**Why it was undone.** A test of it on real processes, behind kernel firewalls, found four faults within a quarter of an hour, three of them new:

- One witness behind a stateless firewall, whose call back fails, made wide-open keepers "unreachable". Nothing was archived, and it never healed.
- A holder with a forwarded port behind such a router was hidden from fetchers for six minutes after each start, so an archived file could not be fetched.
- A keeper behind such a router could never fetch from the host that it had chosen to keep silent towards.
- The first keeper still counted while its router was being tested.

Those are worse than the bug, since they strike keepers that are set up as the manual says. A next attempt should confirm that a witness can call back at all,
keep silent only in the background, and let fetchers try holders that do not count.

**Test.** Such a keeper is now called unproven: TestHoldersThatNoStrangerHasReachedAreCalledUnproven.

## A hostile keeper's own bytes

**Found by** the design of [deletion](archive-deletion.md), which lets keepers hand over shelves that have no entry, up to an eighth of a pledge.

The origin and stations now sign a *warrant* for each shelf that they send. A keeper stores it if the entry is late, and shows it when it hands over.
Chunks from the live stream and shelves of earlier releases have none. They are taken if three hosts answer that they hold them.

| Option | Verdict |
| --- | --- |
| Such shelves give way to listed ones | The entry may exist and be out of reach, so that could lose data. |
| Three hosts' word alone | Once one holder of an abandoned upload is gone, the others could not retire. |
| Warrants alone | Keepers with such shelves from an earlier release could not retire. |
| **Either** | Chosen. What is left needs three addresses, which defeat the archive's count of hosts anyway. |

**Tests.** TestAKeeperCannotStoreBytesOfItsOwnOnAnother and TestAShelfWithNoEntryIsHandedOverOnItsWarrantOrOnThreeHostsWord.

**Cost.** One signature for each shelf that is sent. A shelf with no entry and no warrant that is on under three hosts keeps its keeper from retiring until the origin lists it. That struck chunks in plain use, so they now [carry their own proof](bugs/retire-stuck-on-unlisted-chunks.md).
