# One request for the replay could fill a viewer's memory

**Found by** an outside test of limits and hangs.

**How it showed.** Four requests with a `skip` list of 15 kB, for a show of an hour, took a viewer to 900 MB or crashed it.

**Cause.** The playlist copied its query into the address of every segment.

**Fix.** No part of the query is passed on. A segment needs to know only whether a stretch begins or ends with it, and its name says that where it must. The show is now picked before the span, so that a number names the same chunk in every span.

**Test.** TestAReplaysPlaylistDoesNotGrowWithItsQuery

**Cost.** None.
