# ffmpeg 6 quit at a takeover if another player used the same gateway

**Found by** an outside test of the clients. An earlier fix had caused it.

**How it showed.** One ffmpeg recorded, and another read at playing speed. At a takeover the first exited with 0.

**Cause.** The gateway keeps the old playlist for a player that has only just asked for its last segment. It kept one such time for all players, so the recorder got the old playlist twice. Two players that look alike did the same to each other.

**Fix.** That time is kept for each player. A connection of ffmpeg 6 also gets only one reload with nothing new, and then waits for the new playlist.

**Test.** TestAnotherPlayerDoesNotMakeFFmpeg6QuitAtATakeover.

**Cost.** Of two copies of ffmpeg 6 at one address, the slower can lose the old playlist's last seconds.
