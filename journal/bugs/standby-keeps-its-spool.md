# Chunks stayed on the origin that stood by, while the other said "safe"

An outside test of the archive found it. A show began with no keeper, the backup took over, and keepers joined later.
What the first origin had shown was never archived, and the backup's console said that nothing was at risk.

The first origin's link did not name the backup, and it refused the keepers' calls. So it never learnt of a keeper. The backup knew nothing of its spool.

The two origins now [read each other's roster, and report their spools](../origins-keep-in-touch.md). Both consoles count the chunks that wait or were lost at either.
If the other origin falls silent, its last count stands, less the chunks that the catalogue shows to have been archived since. That is known only for up to 16 chunks.

TestAnOriginThatStandsByArchivesWhatItSigned shows it.
