# The archive's calls changed, and their version did not

**Found by** an outside test of the upgrade. A station of 7f95fef8 at a newer origin, or the other way round, uploaded for two minutes and then said only "failed".

**Cause.** Entries gained a field for compressed files, and some calls send an entry as an array of its fields.

**Fix.** The calls are of version 6, so the older side is told to upgrade at its first handshake. The outside script passes. No test yet ties the calls' encodings to their version.
