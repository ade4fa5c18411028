# A gateway's players quit after the encoder had been away for two minutes

**Found by** an outside test of gateways and players.

**How it showed.** ffmpeg and mpv exited with 0, as if the show had ended.

**Cause.** The gateway answered at once while the source was idle, so they used up their 100 reloads.

**Fix.** It gives the slow answer that it already gave while the origin is away.

**Test.** TestAGatewayAnswersSlowlyWhileTheEncoderIsAway

**Cost.** None. Their reloads still run out in a much longer outage. A viewer holds such a player with a playlist that never ends, which a cache in front of a gateway would not pass on.

**Afterwards.** The first form waited 4 s, which is longer than the documented nginx does. A tester of the fix found that a newcomer then got 504 if nothing was cached. With 2.5 s alone the players quit again, because nginx repeated each answer quickly for a second. So only one answer in 15 s may now be cached.

**Still open.** A later run lost mpv again. nginx passes one request on, and answers the others from its stale copy meanwhile, so the slow answers help only a few players. TestEveryPlayerBehindNginxIsSlowedWhileTheEncoderIsAway is expected to fail.
