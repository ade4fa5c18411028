# With nothing cached, nginx answered 504 while the origin was away

**Found by** a test of the fix for players that quit in an outage.

**How it showed.** A newcomer's player got 504 after 12 s, and quit.

**Cause.** A gateway that does not hear the origin answers after 4 s, so that nginx gives up after 3 s and tries the other. If both did that, only an old copy was left.

**Fix.** The recipe asks once more, and then waits 6 s. So it also gets the [growing target duration](gateway-players-quit-in-outage.md), which an old copy lacks.

**Other options.** A quicker answer would tie the web server to a gateway that only believes the show to have stopped. In the first form nginx obeyed `stale-if-error`, and gave its old copy before it asked again, so ffmpeg and mpv still quit. The recipe now sets its own times.

**Test.** TestNginxWaitsForSlowGateways

**Cost.** The recipe is longer. The first answer takes up to 10 s.
