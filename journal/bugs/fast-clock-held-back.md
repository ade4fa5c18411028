# A camera with a fast clock was held back, and passed for live

These fixes and their tests have been replaced: [every hold now counts as age](../held-pictures.md).

**Found by** an outside test of the encoders.

**How it showed.** 30 pictures a second were stamped as 25. After 80 s viewers played pictures that were 12.5 s old, and said `live`.

**Cause.** What runs ahead of real time is taken for a file and held. Its bytes waited in the system's buffers, and a picture was dated when it had been let through.

**Fix.** A source that crept ahead, where a file gets ahead at once, is read as fast as it sends. Its bytes wait at the origin, which so knows their age, and dates the pictures by it. If it then proves faster than 1.5 times real time, it is a file after all. What is waiting when another encoder takes over counts as lost.

**Other options and wrong turns.** Estimating the queue from the earlier pace would call an encoder behind for ever that had only brought a few seconds with it. Letting the source through moves the delay into each player. Bounding the queue by age stops the reading for minutes, after which old bytes look new.

**Test.** TestALiveCameraWithAFastClockIsDatedTruly.

**Cost.** Up to 32 MB of memory for such an encoder. A file that is encoded at under 1.5 times real time without `-re` looks the same, so its viewers come to say that they are behind.

## Cameras at 1.5 times their stated rate or more

Files are commonly encoded at such speeds, so the speed says nothing. But a camera's pictures come to the beat of a clock. The table gives how far the soonest picture
of each eighth of the first 2 s strayed from a line. It is for x264 on one thread, on a busy machine. `-readrate 2` stood for the camera.

| Source | Speed | Strayed by |
| --- | --- | --- |
| Camera, 360p | 2 | 3 to 6 ms |
| Camera, 720p, which the encoder can barely follow | 2 | 35 to 43 ms |
| Files, 9 runs | 0.9 to 4 | 35 to 123 ms |
| Files, 12 runs timed by the encoder's processor time, to leave out the waits for a core | 1.6 to 3.3 | 32 to 116 ms |

**Fix.** A source that stays within 10 ms for a second or more, until it is first held, is treated like one that crept ahead. If it later gains faster than it did, it is a file after all. Every source is paced as before.
A real origin then took 24 of 24 cameras at 360p for live, at 1.6 to 2.4 times, over RTMP and a pipe. It took none of 18 files for live, and none of the 6 cameras at 720p.

**Test.** TestAFastCameraIsToldFromAFileByItsEvenPace

**Cost.** A file that comes as evenly, as with `-readrate 2`, is called behind. With cores to spare, none of 10 test patterns that x264 encoded at 1.5 to 3.9 times real time was taken for a camera.
The dates must go on rising, so an age grows by at most 0.4 s for each second of video. At twice the rate it is a fifth too low.

**What stays open.** A camera whose encoder or line makes it uneven cannot be told from a file by this measure, as the table shows. At over 3 times its rate, a camera is held before a second has passed.
TestALiveCameraAtTwiceItsStatedRateIsDatedTruly is expected to fail. Two more options were considered and not built:

- To watch for longer, the origin would have to read every file ahead. The busy camera still strayed by up to 832 ms in 12 s, and the files by as little as 81 ms.
- A probe could block the line, since only a camera's encoder catches up afterwards. Its buffers can take minutes to fill, and an encoder that drops frames meanwhile does not catch up either.
