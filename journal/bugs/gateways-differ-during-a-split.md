# During a split, two gateways listed different segments under one number

**Found by** an outside test of the whole system, in about two runs of three.

**How it showed.** Two gateways followed different origins for some seconds, in a split or as the first origin took the show back. One number then stood for two segments, at times from two telescopes.

**Cause.** A backup that took over went on with the first origin's numbers, so that [players lost nothing](gateway-skips-at-takeover.md). The first origin might still be using them. An origin that signed a second again under a new epoch also used its number again.

**Why the numbers must leap.** Take the last number N that both origins know. To each origin, a split looks the same as the other's death, and a playlist can have no hole. So at most one of them may list N+1, and after the other's death the playlist must begin anew.

**Fix.** A run's numbers begin at twice the time in seconds, plus a multiple of 65,536 that is even for the first origin and odd for the backup. So neither needs to hear of the other. A second that is signed again gets the next number.

An earlier build with such a leap was dropped, because players lost what they had yet to fetch. Three changes make up for that:

| Change | What it mends |
| --- | --- |
| The old playlist stays for 2 s, and until its last segment has been fetched, for at most 6 s. With no players it does not wait. | ffmpeg and mpv lost up to 1.1 s, and now lose nothing. |
| For ffmpeg and mpv it stays for 5 s, whoever has fetched its end, and up to 10 s for one that asks directly and lacks it. An outside test of this fix found the need. | `ffmpeg -re` lost 1 or 2 s. The cost is that mpv stands still for about 3 s, and keeps that as delay. |
| A leap of the numbers alone is not marked for VLC. | VLC started its decoder anew twice, and lost up to 5.5 s. |
| umbra's page lifts its limit on latency while hls.js takes the playlist to be hours ahead. | It dropped the 5 s that it had in hand, and could stand for 9 s. |

**Cost.** These are the seconds that players left out behind the documented nginx when the first origin was killed, in four runs each with a keyframe every 4 s.

| Player | Before | Now |
| --- | --- | --- |
| ffmpeg, mpv | 0 | 0 |
| umbra's page | 0 | 0 to 0.1 |
| VLC | 1.1 to 1.2 | 1.2 to 4.2, or 1.7 to 2.1 with a keyframe every 2 s |

VLC runs dry while the old playlist stays, and its pictures are then damaged up to the next keyframe. hls.js with its default settings left out 2 or 3 s in 3 runs of 12 on an overloaded machine. Apple's player was not tried.

After a takeover, the time alone no longer makes the numbers rise. An origin that knows nothing of the other's must be [told by a viewer or a gateway](gateway-lifts-numbers-alone.md).
A player that is moved to the side with the lower numbers stands still until the split is over. Each takeover uses up to 131,072 numbers, of over 2,000 million.
One origin can still reach numbers that the other has used, but only in a split of over nine hours, or if it restarts in a split when the other's run is 18 hours old to within a few minutes.

**Tests.** TestNoTwoChunksGetOneSequence, TestGatewaysOnTheTwoSidesOfASplitGiveNoNumberToTwoSegments, TestAGatewayBeginsAnewOnlyWhenALatePlayerHasTheOldPlaylistsEnd, TestAnFFmpegThatReadsAtPlayingSpeedGetsTheOldPlaylistsEnd, TestAGatewayMarksNoGapWhereOnlyTheNumbersLeap and TestAGatewaysPageKeepsWhatItHasInHandAtATakeover.
TestAGatewaysPlayerLosesNoFrameAtATakeover passes unchanged.
