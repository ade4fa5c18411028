# An SRT encoder that reconnected with a queue stayed late, and passed for live

**Found by** an outside test of the encoders.

**How it showed.** After an outage of 26 s, viewers played pictures that were 13 s old for good, and said `live`.

**Cause.** The queue was held to real time, like a file. Only RTMP was known to reconnect, and the demuxer counted each connection's timestamps from zero.

**Fix.** The demuxer gives the stream's first timestamp. With it, SRT's pictures are paced and dated across connections as RTMP's are.

**Other options and wrong turns.** Marking SRT as a protocol that reconnects changed nothing by itself, because the first timestamp was always zero.

**Test.** TestAnSRTEncoderThatConnectsWithAQueueDoesNotStayLate.

**Cost.** A file whose timestamps begin after 2 s, sent over SRT without `-re`, runs up to a minute ahead.
