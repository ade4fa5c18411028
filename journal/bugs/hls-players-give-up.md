# ffmpeg, mpv and VLC gave up before the show began

**Found by** an outside test of the players.

**How it showed.** A player that was opened on a viewer's HLS over 15 s before the first picture got 503, and quit. ffmpeg and mpv also quit after an outage of five minutes.

**Cause.** An empty playlist ends them too, so the request waited, but not for long. In an outage ffmpeg counts 100 reloads with nothing new.

**Fix.** For these players the viewer begins the playlist, and sends a blank line every 5 s until there is a picture. It does the same for ffmpeg and mpv once an outage has lasted a minute.

**Other options and wrong turns.** Only waiting longer runs into mpv's own timeout of 60 s. Holding every reload in an outage would keep ffmpeg from the segments that it has yet to fetch.

**Test.** TestAnHLSPlayerCanWaitForTheShowAndThroughAnOutage.

**Cost.** Each waiting player takes one of the viewer's 256 streams. Other clients still get 503 with the reason. A gateway is not changed, since a cache cannot share an open answer.
