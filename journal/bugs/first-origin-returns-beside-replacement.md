# The first origin returned beside its replacement, and both acted

**Found by** an outside test of the operator's day. [An earlier fix](two-backups.md) had caused it.

**How it showed.** Viewers played 15 to 17 of 60 s, and the two had not met after a minute.

**Cause.** The first origin's link does not name the replacement. That one called the link's addresses only while it missed the backup.

**Fix.** A replacement always calls them.

**Test.** TestAFirstOriginThatReturnsMeetsItsReplacementAtOnce. On the real programs viewers played 60 or 61 chunks in three runs, with one change of run.

**Cost.** Ten beacons a second to each of the link's other addresses, from a replacement only.
