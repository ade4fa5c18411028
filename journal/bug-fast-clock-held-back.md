# A camera with a fast clock was held back, and passed for live

**Found by** an outside test of the encoders.

**How it showed.** 30 pictures a second were stamped as 25. After 80 s viewers played pictures that were 12.5 s old, and said `live`.

**Cause.** What runs ahead of real time is taken for a file and held. Its bytes waited in the system's buffers, and a picture was dated when it had been let through.

**Fix.** A source that crept ahead, where a file gets ahead at once, is read as fast as it sends. Its bytes wait at the origin, which so knows their age, and dates the pictures by it. If it then proves faster than 1.5 times real time, it is a file after all. What is waiting when another encoder takes over counts as lost.

**Other options and wrong turns.** Estimating the queue from the earlier pace would call an encoder behind for ever that had only brought a few seconds with it. Letting the source through moves the delay into each player. Bounding the queue by age stops the reading for minutes, after which old bytes look new.

**Test.** TestALiveCameraWithAFastClockIsDatedTruly.

**Cost.** Up to 32 MB of memory for such an encoder. A file that is encoded at under 1.5 times real time without `-re` looks the same, so its viewers come to say that they are behind. A camera that is faster than that still passes for a file (TestALiveCameraAtTwiceItsStatedRateIsDatedTruly, an expected failure): files are commonly encoded at such speeds.

**Why the faster camera stays open.** Until the origin holds it back, a camera at twice its stated rate sends the same bytes at the same times as a file that is encoded at twice real time. Calling both behind would break
the documented playing of a file. They differ only after the line has been blocked: a camera's encoder catches up, and a file's does not. A probe on that was considered and not built. It would have to block the encoder until its buffers
are full, which on a local line can take minutes, and an encoder that drops frames meanwhile does not catch up either.
