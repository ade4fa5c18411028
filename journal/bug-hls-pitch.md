# After a change of sample rate, ffmpeg and mpv played HLS at the wrong pitch

**Found by** an outside test of the players.

**How it showed.** After a cut from 48 kHz to 44.1 kHz, both decoded all of the sound as 48 kHz.

**Cause.** ffmpeg's MP4 demuxer skips every initialisation segment but the first.

**Fix.** Its AAC decoder follows an ADTS header wherever it finds one. Once the format has changed, a viewer gives such headers to clients that call themselves ffmpeg or mpv. Both then follow each change, and so do recordings made with `-c copy` as MP4, MPEG-TS and Matroska.

**Other options and wrong turns.** An earlier guess was that a cure needs transcoding.

**Test.** TestFFmpegFollowsAChangeOfSampleRateOverHLS.

**Cost.** A gateway and the replay are not mended, as TestFFmpegFollowsAChangeOfSampleRateAtAGateway shows. A cache must give every player the same bytes, and such frames are not valid MP4. The replay makes each segment alone, so it does not know that the format has changed.
