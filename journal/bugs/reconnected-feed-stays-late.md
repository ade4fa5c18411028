# An encoder that reconnected stayed seconds late for good

**Found by** an outside test of two origins, with the ffmpeg command of the docs.

**How it showed.** After the first origin's cable had been out, its feed ran 2 to 4 s behind the backup's, and viewers were that much further from live than they said.

**Cause.** ffmpeg queues pictures while it connects. The origin took that queue for a file, and held it to real time once it was 2 s ahead.

**Fix.** An RTMP stream whose first timestamp is over 2 s has been running before it connected, and may get a minute ahead. If its timestamps continue those of the last connection, its queue gets its true dates.

**Test.** TestAnEncoderThatConnectsWithAQueueDoesNotStayLate, TestABacklogIsDatedByItsTimestamps.

**Cost.** A file that is sent over RTMP without `-re`, and whose timestamps do not start near zero, has most of its first minute only archived.

**Failed attempt.** The lead was first limited to the first timestamp. An encoder that had run for 3 s before an outage of 12 s then stayed 9 s late.
