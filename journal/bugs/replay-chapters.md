# The replay's chapters ignored a correction

An outside test of the pages found it after `archive mark`.

**Cause.** While the stream had markers, the page used those alone.

**Fix.** The archive's moments stand, and the stream adds only those that the archive lacks.

**Test.** TestChaptersFollowTheArchiveAndSayWhenItHasNoShow. It costs nothing.
