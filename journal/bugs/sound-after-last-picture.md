# The sound after an encoder's last picture was not archived

**Found by** a trial of another fix to the sender.

**How it showed.** Of a clip with 189 frames of sound, the archive lacked the last 19 through `umbra send`, and the last 9 by RTMP. Nothing warned of it.

**Cause.** Sound waits for the next picture, and was forgotten when the encoder hung up. If the last picture had filled its chunk, that chunk was closed already, and a chunk cannot have sound alone.

**Fix.** A full chunk with sound stays open until the next picture, if that is due within 0.25 s or the input has ended. A hang-up adds the waiting sound to the open chunk. All other chunks have the same bytes as before.

**Other options.** Waiting until the sound has reached the chunk's end would add up to 0.35 s of lag with MPEG-TS. Repeating a picture to carry the sound would put a frame in the archive twice.
The first form of the fix read the session's settings without its lock, which a reader found (TestAnEncoderIsDismissedWhileItsSoundChanges).

**Test.** TestTheSoundThatComesAfterTheLastPictureIsKept. On real programs, all 189 frames are archived by a sender, RTMP and SRT.

**Cost.** A chunk with sound ends one picture later, which is 33 ms at 30 pictures a second.

**Still open.** A chunk is closed after a second with no picture, and at once for a slow camera, or viewers would wait for it. Sound that comes after that, with no picture to follow, is still lost. The console now warns of it.
