# ffmpeg 6 quit HLS with 0 when the encoder restarted

**Found by** an outside test of players.

**How it showed.** The encoder was away for 1 s or more. ffmpeg 6.1 on `/live.m3u8` exited with 0, as if the show had ended, at a viewer and at a gateway.

**Cause.** Its default is `-max_reload 3`, so it gives up after two reloads with nothing new. umbra kept ffmpeg waiting only after an outage of a minute, and a gateway never did.

**Fix.** A viewer or a gateway notes which ffmpeg or mpv has fetched each segment. One that has the last gets its next playlist only when there is a new segment, and blank lines meanwhile. One that has more to fetch is answered at once.

**What stays.** A cache answers a reload without asking the gateway, so only the playlist's text could slow the player. Its target duration would have to grow before the second reload, which is within 2 s of the last segment. Every ffmpeg and mpv would then stand still for that long at each late chunk.
So behind a cache ffmpeg 6 still needs `-max_reload 1000`.

**Tried and undone.** An nginx recipe passed ffmpeg 6's reloads on, for at most 200 players. ffmpeg 6.1 then outlasted a restart of the encoder or of the origin, a takeover, and a gateway that was killed or frozen in mid-show (8 of 8 runs).
But it quit when its gateway failed while the encoder was away (3 of 3), because an answer that has begun cannot come from the other gateway. An outside test then showed that nginx had no old copy to give it while neither gateway answered, so that it quit even with that flag.
It also lost a second at a frozen gateway, and of two versions of ffmpeg 6 only one was kept waiting. The old fault has a way out, and the new one had none.

**Tried with a mock server.** A playlist listed a segment of one empty `free` box for each second of an outage of 8 s. ffmpeg with `-max_reload 3` then played all 240 frames, where it had quit after 120, and a cache can serve such segments.
But each takes a sequence number. Gateways that are late by different amounts would number the next real segment differently, and ffmpeg skips one whose number it has passed. That would turn an early end into a silent loss, so it was not built.
Refusing ffmpeg 6 would also refuse it with `-max_reload 1000`, since its requests are the same.

**Saying so.** ffmpeg prints each comment of a playlist, so a late one now says that the show has not ended. Behind the manual's nginx, ffmpeg 6.1.2 had that within its last dozen lines in 3 of 3 runs. It still exits with 0.
Only ffmpeg and mpv get the comment, because a parser that splits at spaces takes its words for segments.

**Test.** TestNoReloadOfFFmpegsIsInVainWhileTheEncoderIsAway, and TestAnImpatientFFmpegOutlastsARestartOfTheEncoder with ffmpeg. TestFFmpeg6OutlastsARestartOfTheEncoderBehindACache is expected to fail.

**Cost.** A waiting player holds a connection.
