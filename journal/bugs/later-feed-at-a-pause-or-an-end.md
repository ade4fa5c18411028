# A backup with a later feed lost or repeated seconds at a pause, an end or a reopening

**Found by** an outside test of [the earlier takeover](late-backup-leaves-a-hole.md). That fix led to all but the last, by making the show go to the backup and back whenever the encoder pauses.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A pause of 3 s lost the pictures up to the next keyframe, for viewers and the archive. | The pause broke the count of places, so the way back went by dates. The chunk after a short one was taken for that one. | The last signed chunk is found by its pictures, and the run goes on with the next, at the next place. |
| Viewers lost the first seconds after a pause, which were archived. | They had waited for the later feed, so those seconds counted as too old. The next chunk then seemed to catch up, and was passed over. | After a takeover for want of a source, viewers get all that came in the last 10 s. |
| When exposures got longer, viewers lost 3 to 5 s. | The pause made the backup forget how late its feed was. It dated its next chunks 3 s too late, so viewers took the first origin's for repeats. | Only a new connection makes it forget that. |
| The encoder was stopped, and the broadcast ended 2 s later. The export had 3 s twice. | The end emptied the buffer, by whose places the backup knew which chunks were signed already. | A run keeps its buffer until it has reached its first chunk. |
| An end just after a pause lost the second before it. | A chunk whose date is in doubt belongs to the broadcast by its arrival, and at the backup that was later. | Its arrival at the other origin counts. |
| The reopening after such an end lost 2 s. | The first origin took the show back before the backup had shown a chunk, and so did not know where to go on. | The 10 s before a hand-back count from the reopening. |
| A takeover just after a reopening archived 3 s that were shot off air. | Only the run that had ended the broadcast knew when that was. | A run that takes over is told the times off air of the last minute. |

**Not tried.** The origin that acts could hold its chunks back when its source returns after a hole, until the later feed has got there. A pause would then cause no takeover at all.

**Tests.** TestATakeoverGoesOnAfterAShortChunkThatAPauseHasEnded, TestViewersWhoWaitedAtAPauseGetAllThatFollowedIt, TestALaterFeedIsStillDatedBackAfterAPause, TestAnEndDoesNotMakeAnOriginWithALaterFeedSignChunksAgain, TestALaterFeedsChunksComeOnAirWhenTheOthersDo, TestAHandBackAfterAReopeningLosesNothing and TestALaterFeedBringsNothingFromOffAirIntoATakeover.

**Cost.** Viewers who waited at a pause get up to 10 s at once, and play that much further from live. After a reopening the show stays at the backup for 10 s more, even if its line is the weaker. A run that waits for its first chunk keeps its buffer, of up to 30 s of stream, beyond the end. None of this was measured.
