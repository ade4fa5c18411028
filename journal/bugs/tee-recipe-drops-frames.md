# The documented command for two origins dropped frames

**Found by** an outside test of encoders.

**How it showed.** After the encoder had stalled for 3 s, pictures were missing or spoilt, with no gap.

**Cause.** ffmpeg's queue for each origin holds 60 packets unless it is told otherwise, which is under a second. The backlog overflowed it.

**Fix.** Both commands set `queue_size=2000`.

**Test.** TestTheDocumentedCommandsForTwoOriginsPassOnABacklog runs them as they are written.

**Cost.** None.
