# During a split, two gateways list different segments under one number

**Found by** an outside test of the whole system, in 2 of 6 later runs too. **It is partly open.**

**How it showed.** Two gateways followed different origins for some seconds. The documented nginx asked them in turn, so its players would change sides at every reload.

**Cause.** A backup that takes over goes on with the first origin's numbers, so that [players lose nothing](gateway-skips-at-takeover.md). The first origin may still be using them.

**What was fixed.** The recipe stays with one gateway until that fails. With two that both answer, a player was moved 20 times in 20 reloads, and now never (TestNginxDoesNotMixTwoGatewaysThatBothAnswer).

**Why the rest stays.** Take the last number N that both origins know. To each origin, a split looks the same as the other's death. If the backup has died, the first must list N+1, or every pause of the backup would interrupt players.
If the first has died, the backup must list N+1 too, since a playlist can have no hole. So in a split both do, and their pictures can differ. A gateway that refused instead would also refuse after those deaths.

**What was tried.** A build let the backup leap by 65,536 at a takeover, and let the gateway go on without a keyframe. The playlist then begins anew, and players lose what they had yet to fetch.
These are the seconds that they skipped when the first origin was killed, in three runs each with a keyframe every 4 s.

| Numbers at a takeover | mpv | VLC |
| --- | --- | --- |
| Go on | 0, 0, 0 | 1.2, 1.2, 1.2 |
| Leap | 1.1, 1.0, 0 | 2.1, 1.1, 4.2 |

That breaks the promise about a takeover, which is one fault, for the sake of a gateway's failure during a split, which is two. A player that was moved to the side with the lower numbers would also stand still. The build was dropped.

**Test.** TestGatewaysOnTheTwoSidesOfASplitGiveNoNumberToTwoSegments is expected to fail.
