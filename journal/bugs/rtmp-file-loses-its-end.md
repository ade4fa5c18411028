# A file that was sent at once by RTMP lost its end

**Found by** a separate check of the fix for fast cameras. The bug is older than that fix.

**How it showed.** ffmpeg sent a file of 50 s without `-re`, and exited with 0 after 30 s. The viewer and the export had about 1,170 of its 1,500 pictures, and no counter showed a loss.

**Cause.** The origin reads such a file at real time, so ffmpeg exits with megabytes still in its socket's buffer. The origin's next RTMP acknowledgement then reaches a closed socket, whose system resets the connection and discards the rest.

**Fix.** While a source is being held back, the origin keeps its replies. It sends them once a read has taken a second, since an encoder may be waiting for one, or once the source has not been held for 5 s.
Sending no acknowledgements at all was ruled out, because the protocol lets an encoder wait for them.

**Tests.** TestAFileThatIsSentAtOnceByRTMPKeepsItsEnd got 227 of 300 pictures without the fix. TestAnEncoderThatWaitsForAHeldReplyGetsIt covers the waiting encoder.

**Cost.** An encoder that is ahead, and also waits for acknowledgements, waits a second for each. A live encoder is not affected.

**What is left.** If the line stalls for a second just after ffmpeg has exited, the replies still go out, and the end is lost as before. With `-re` nothing waits in that buffer.
