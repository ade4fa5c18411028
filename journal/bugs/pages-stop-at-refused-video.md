# One lost packet from the encoder stopped every page in Chromium

**Found by** a trial on real clients, with MPEG-TS that had B-frames and lost single datagrams.

**How it showed.** Chromium's decoder refused some of the pictures that referred to a lost one. The live page then said "Paused" for the rest of the show, and the Archive page's replay stopped there. The browser's own replay skipped 15 good seconds.

**Cause.** Chromium pauses at the error, and hls.js then clears the error, so the pages took it for the user's pause. The browser's replay went on after the last chunk that it had loaded, and not the last that it had shown.

**Fix.** The pages' shared `Screen` remembers that the decoder refused, until the next start. The live page loads again. The browser's replay goes on at the next keyframe.
The Archive page's playlist marks no keyframes, so that page steps on by 1, 2 and 4 s, and says that it has skipped a part.

The first version knew of a refusal only by the video's error event, which hls.js sometimes cancels. A reader saw that in 1 of 9 runs, so hls.js's reset counts too.

A separate check then showed that the browser's replay stayed dead if no keyframe followed the damage. It now waits at its beginning.

**Not chosen.** The origin could leave out all pictures until the next keyframe. That would lose minutes with rare keyframes, which other players show with small faults, and would not help shows that are already archived.

**Tests.** TestThePagesPlayOnAfterVideoThatTheDecoderRefuses and TestTheBrowsersReplayPlaysAgainIfTheDecoderRefusesItsEnd.

**Cost.** The Archive page may step over a few good seconds. Where the damage is over 7 s before a keyframe, its user has to press Play. An exported file has the same pictures, and was not tried in a browser.
