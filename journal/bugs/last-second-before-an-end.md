# The last second before an end was neither archived nor counted

**Found by** an outside test of a backup whose feed was 6 s later. The last three cases were found by reading the code for the same mistake.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the backup on air, an end 0.1 s after a second was whole left that second out of the export. An end 0.5 s after the encoder stopped lost its last 9 pictures. `chunks_lost` was 0. | A late chunk was judged at its start, as if it had the longest length, 1.25 s. So it was taken for the chunk that the end falls into. Any late source lost it so. | A chunk that may run over an end is hidden, and judged once it is whole, by the date of its last picture. The end is dated exactly, and no longer up to 0.1 s early. |
| With the first origin on air, an end within 1.2 s of the encoder's stop lost the last pictures. | The short chunk was held for the backup to replace. The end threw it away, with any chunks of a new connection that waited behind it, and no backup takes over after an end. | An end releases them first. |
| An encoder that restarted just before the end lost up to 6 s, uncounted. | A new connection's lateness is not known for some seconds, so its chunks were dated after the end. | They count as lost if they were on air at the last connection's lateness. |
| An encoder that connected off air had seconds from before the reopening shown. | The lateness was not measured while the broadcast was ended. | It is, from fingerprints alone. |

**Not chosen.** Keeping every chunk that began on air would publish up to a second from after the end. So would keeping the new connection's chunks, by up to 8 s, if that connection is on time.

**Tests.** TestALaterFeedsLastChunkIsArchivedIfItWasWholeBeforeTheEnd, TestAnEndReleasesChunksThatWereHeldForTheOtherOrigin, TestChunksOfANewConnectionThatMayBeFromBeforeTheEndAreCounted and TestALaterFeedThatConnectsOffAirBringsNothingFromThen.
Three older tests had expected the last whole second to be missing, and now expect it to be kept. On real processes, 4 of 11 ends at different moments lost pictures before the fix, and none of 8 after it, those 4 among them.

**Cost.** One more parse of a chunk at each end, and an origin of a pair goes on hashing its source while the broadcast is ended. If a later feed connects again on time within 12 s of an end, up to 8 s may be counted as lost that were not.
The chunk that the end falls into is still not kept, and neither is what has yet to arrive when the origin is stopped.
