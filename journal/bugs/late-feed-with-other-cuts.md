# The replay had seconds twice if two origins cut differently, and one got the stream 4 to 8 s later

**Found by** a reading of the journal.

**How it showed.** Two such runs of 115 pictures gave a show of 210, and a note called that a `fork`.

**Cause.** Readers looked for a shared picture only within three chunks of its date, though they match whole chunks within 8 s.

**Fix.** They look within eight chunks.

**Test.** TestRunsThatShareNoCutGiveEachPictureOnceOrAreNamed

**Cost.** At a true fork of two direct encoders, a reader fetches up to 26 chunks in place of 11. TestAForkOfOtherPicturesIsKeptAfterAFewAreRead has the new bound.

**Still open.** Beyond 8 s a reader would have to fetch both runs whole. Chunks that cannot be fetched cannot be compared, and keeping both loses nothing.
