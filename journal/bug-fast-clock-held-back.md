# A camera with a fast clock is held back, and passes for live

**Found by** an outside test of the encoders.

**How it showed.** 30 pictures a second were stamped as 25. After 80 s viewers played pictures that were 12.5 s old, and said `live`.

**Cause.** What runs ahead of real time is taken for a file and held, and a picture is dated when it has been let through.

**Fix.** None is known. The console now warns of a source that crept ahead, where a file gets ahead at once.

**Other options and wrong turns.** Such a file and such a camera send the same bytes at the same times, and once held, neither shows how much waits behind. Dating both by their earlier pace would make the file's viewers say `behind` for good. Letting both through only moves the delay into each player, which plays 25 of the 30 pictures each second.

**Test.** TestALiveCameraWithAFastClockIsDatedTruly, an expected failure.

**Cost.** The warning is also given for a file that is encoded at under 1.5 times real time without `-re`.
