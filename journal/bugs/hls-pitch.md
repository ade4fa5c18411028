# After a change of sample rate, ffmpeg and mpv played HLS at the wrong pitch

**Found by** an outside test of the players.

**How it showed.** After a cut from 48 kHz to 44.1 kHz, both decoded all of the sound as 48 kHz.

**Cause.** ffmpeg's MP4 demuxer skips every initialisation segment but the first.

**Fix.** Its AAC decoder follows an ADTS header wherever it finds one. Once the format has changed, a viewer gives such headers to clients that call themselves ffmpeg or mpv. Both then follow each change, and so do recordings made with `-c copy` as MP4, MPEG-TS and Matroska.

**Other options and wrong turns.** An earlier guess was that a cure needs transcoding.

A gateway does so for the two segments after a change, and ffmpeg's decoder keeps the format from there. Those have `Vary: User-Agent`, and ffmpeg's bytes may not be stored, so a cache that ignores `Vary` can harm no other player. The replay makes each segment alone. So its playlist for ffmpeg names the first format in each address, and a segment states its own if that differs, or differs from the stretch before.

**Test.** TestFFmpegFollowsAChangeOfSampleRateOverHLS, TestFFmpegFollowsAChangeOfSampleRateAtAGateway and TestFFmpegFollowsAChangeOfSampleRateInTheReplay.

**Cost.** A cache fetches those two segments once for each kind of player. A jump in the replay, from another format into the middle of the first, is not followed. Stating the format everywhere would mend that, but make every copy of a replay an invalid MP4.
