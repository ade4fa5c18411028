# ffmpeg 6 quit at a takeover if another player used the same gateway

**Found by** an outside test of the clients. An earlier fix had caused it.

**How it showed.** One ffmpeg recorded, and another read at playing speed. At a takeover the first exited with 0. It did so at a restart of the encoder too, if the same ffmpeg had just taken a still picture.

**Cause.** The gateway keeps the old playlist for a player that has only just asked for its last segment. It kept one such time for all players, so the recorder got the old playlist twice. It also counts the fetches of players that look alike, to guess whether one is behind, and one that had left seemed so for good.

**Fix.** That time is kept for each player. For ffmpeg 6 and mpv nothing is guessed: once any like it has the last segment, a reload waits for a new one.

**A wrong turn.** Allowing each connection one reload with nothing new was one too many after a short last segment.

**Tests.** TestAnotherPlayerDoesNotMakeFFmpeg6QuitAtATakeover and TestAPlayerThatHasLeftDoesNotMakeOneLikeItQuit.

**Cost.** At a takeover, ffmpeg 6 with `-re` can lose the old playlist's last second, and its last few if another copy at its address is ahead of it.
