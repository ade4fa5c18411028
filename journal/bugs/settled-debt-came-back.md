# After a lost disk, `close` waited for an `add` that had finished

**Found by** an outside record of closings.

**How it showed.** An origin on an empty disk heard a station before its keepers. The station's files were all archived, and `close` still waited for three of them.

**Cause.** The station settled an earlier run with one word, and forgot that run once the origin had answered. The keepers' notes brought its debt back afterwards.

**Fix.** An origin whose disk may be old takes a station's word, but does not confirm it, so the station says it again. It reads the notes before it takes a word that settles anything.

**Test.** TestARestoredOriginConfirmsNoStationsWordUntilItHasTheKeepersNotes
