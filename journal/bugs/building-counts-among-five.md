# Copies in the origin's building counted for repair and `verify`

**Found by** an outside test of the upgrade.

**How it showed.** The link had a public and a private address, and five keepers at private addresses held a file from the last release. After the upgrade three keepers started outside, as the changelog says.
They had no copy after 150 s. The console said "at risk", and `verify` inside the building exited with 0.

**Cause.** Only the origin knew that [such keepers are no hosts](building-counts-as-three-hosts.md). To the keepers the file had its five copies.

**Fix.** The rule for a keeper on the origin's computer now covers them too, in `Policy.BesideOrigin`. Such a keeper stores, serves and repairs, but its copy is none of the five, and it confirms nothing to `verify` or to a keeper that wants to delete.
The three outside keepers had the file 9 s after the script began.

**A failed attempt.** Having every roster treat those keepers as unreachable, as the origin's does, left no holder that counts as present to lead the repair. Nothing had left the building after 150 s.

**What is left.** Keepers go by the link's addresses. If the link has only a name that is private inside the building, keepers there still count each other, as the README's known issue on such names says.

**Test.** TestCopiesInTheOriginsBuildingAreNoneOfTheFive, on real processes.

**Cost.** Each item has its five copies outside, beside those in the building. `verify` calls an item unavailable while it is only in the building. At first the origin named no such keeper, so `get` in the building failed while all outside were off. It now names them to an asker that is inside too.
