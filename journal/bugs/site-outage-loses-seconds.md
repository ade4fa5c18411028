# A short outage of the first origin's site cost seconds only if there was a backup

**Found by** an outside test of two origins, with the encoder beside the first origin and the backup and the audience elsewhere.

The backup takes over with no source, and the audience follows its epoch. Viewers never return to an earlier one, so they cannot get what the first origin signed meanwhile.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one viewer at the site, an outage of 1.5 to 5 s cost all the others as many seconds | The first origin moved above the backup's epoch at its open chunk | It signs again the chunks that it released since the backup last stood by, and that the backup has not shown. They keep their bytes, dates and places, so viewers that have them drop them. | TestAShortOutageOfTheFirstOriginsSiteCostsNoSecond |
| With nobody at the site, viewers lost 4 s, and `export` lacked one of them with exit 0 | The first origin stood by, and gave up its open chunk. It took over 1.2 s later, but the backup had shown no chunk to go on from, so it began at live. Nobody signed that chunk, though the first origin had received it. | An origin with a steady source does not stand by for a rival that took over from it and has none | The same |
| Viewers lost 2 to 6 of one second's 10 pictures | The backup released the chunk that its source broke off in. The whole one then counted as a repeat. | It holds that chunk for 4.7 s if the other origin fell silent with the source | TestViewersGetTheWholeOfTheSecondInWhichTheSiteWasCutOff |

**On real processes.** The second fault needs the line to fail just after a chunk. With five such outages of 3.3 to 3.5 s, viewers lost 20 s and the export 5 s before, and nothing after.
Ten other outages of 1.5 to 4 s, five of them with a viewer at the site, cost no picture. Two of 5 s cost viewers 4 and 9 pictures, and two of 10 s a little over 4 s. The export had each picture once.

**Cost.**

- Up to 6.5 s of the stream go through the whole tree again, and are archived twice. An origin keeps that much in memory.
- An origin with a source and no children waits up to 0.7 s for a beacon before it stands by.
- If the site is gone for good, the last part of a second is shown and archived 2.7 s later. It is lost if the backup stops before that.

**Still open.** An origin with more children than its rival has peers goes back only if three chunks close the hole. More would make the larger audience late by as much, for the sake of the smaller.
A backup with one witness also takes over only after its source has broken off, and shows the short chunk.
TestAFewViewersOutsideLoseNothingToAnOutageOfTheSite is the expected failure, and TestALargerAudienceIsNotSentALongOutageAgain guards the limit.

**Not chosen.** A backup with no source could stay out of the show. But it would then take over only when its source came back, and stations and the console need an origin that acts meanwhile.

**At gateways.** A separate check of this fix found that ffmpeg on a gateway still lost 1 to 5 s, and with B-frames showed a garbled second, which was new. The new run took its numbers from the clock, so the playlist began anew
just after it had listed the missing seconds. A run that follows this origin's own last chunk now keeps its counts. TestAGatewayGoesOnWhenItsOriginOutranksARival shows it.
