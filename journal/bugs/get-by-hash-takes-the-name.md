# `get` by an older version's SHA-256 gave it the plain name

**Found by** a review of earlier fixes, by reading.

**How it showed.** With `--replace` it overwrote the correction. Without, a later `get` of the correction failed.

**Cause.** A search by hash ends at the first match, and never saw the name's other versions.

**Fix.** `get` and `verify` look the names up as well. That second search cannot fail the command, so a hash still fetches whenever its file can be found. A receipt's version is now also found under its marked name when the plain name is absent.

**Test.** TestAnOlderVersionFetchedByItsHashLeavesTheNameToTheNewest

**Cost.** One more search. With the origin off it waits 5 s, as `get` by name does.
