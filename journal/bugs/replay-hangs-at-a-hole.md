# The browser's replay hung where the encoder was restarted

An outside test of the pages found it at 4 of about 40 restarts of an encoder with B-frames.

**Cause.** The video had a hole of 67 to 80 ms there. Only the program's replay had a rule for holes, and it covered only a hole that
the sound plays across. For the rest it relied on hls.js, which this page does not have.

**Fix.** `holes.js` serves every page. It seeks past a hole of up to 0.5 s, whether the video waits before it or has crossed it with a still picture.

**Test.** TestTheBrowsersReplayStepsOverAHoleAtAChangeOfEncoder. A real restart leaves a hole too seldom, so the test shifts the second encoder's video by 80 ms.

**Cost.** The picture can stand for half a second at a hole.
