# After a takeover, the replay took the backup's copies for the chunks that were on air

**Found by** an outside test of two origins.

**Cause.** A backup that takes over signs the last chunks again for the archive. Chunks with the same pictures counted alike, and the replay changed origins as early as it could.

| How it showed | Fix |
| --- | --- |
| With exposures of 8 s, a takeover soon after the backup's restart left 8 s of the export silent. A new connection's first chunks have the same pictures as the other origin's, but lack sound. | Of the places to change origins that keep as much, the replay takes the one that keeps most of the chunks that viewers were given. |
| The last 6 segments of a playlist from before the takeover gave 404, and 22 of 30 after a split. | A segment that is no longer in the show is served from its own run's chunks. |

**Not chosen.** Always changing origins at the takeover itself. The replay can change only at a keyframe, so the backup's copies still stand in from the last keyframe on.

**Tests.** TestTheShowKeepsTheTwinsThatViewersWereGiven and TestASegmentIsServedAfterAnotherOriginsHasTakenItsPlace. On real processes, the export had all the sound at exposures of 5 s and 8 s, and every listed segment was served.

**Cost.** A request for such a segment goes through the list of chunks twice. It was not measured.
