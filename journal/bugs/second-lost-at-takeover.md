# One second was lost at a takeover, in three ways

**Found by** outside tests of two origins.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The source hung up inside a chunk, which the backup had whole | The number of the broken chunk was used up, and the backup went on after the highest number in a slice | While beacons come, it goes on after the last chunk that they say was whole | TestATakeoverSuppliesTheChunkThatTheOthersSourceBrokeOffIn |
| Ctrl-C came just after a chunk that the source gave all at once | A viewer's new parent looked for a slice from the middle of that second, and such a chunk has none | It also goes by the chunk's own date | TestAViewerResumesAtAChunkThatCameAllAtOnce |
| The encoder's connection was reset and came back at once | The source was never silent for long enough, so the origin went on after the hole | The new connection's chunks wait, and the source counts as silent, until the other origin has had 2 s to take over | TestASourceThatReconnectsAtOnceLetsTheOtherOriginFillTheHole |

**Cost.** A reconnection to one origin now causes a takeover. If none comes, the picture stands still for up to 2 s.
