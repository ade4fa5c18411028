# The browser's replay counted a pause of the encoder as video

**Found by** a trial with real clients. After the encoder had been off for 24 s, the bar showed 59 s for 35 s of video. A seek into the surplus passed over the video that followed.

**Cause.** A keeper's list did not say where the stream breaks, so the page took any step of up to 30 s for a long exposure. The player cuts such a pause out.

**Fix.** Each row of the list has a bit for a break, which holds if most of the compared keepers set it. Earlier pages ignore the bit, and earlier keepers never set it.

**Test.** TestTheBrowsersReplayCountsAnExposureAndNoPauseOfTheEncoder and TestOneKeeperCannotHideOrMoveAChunk.

**Cost.** The chunk before a break counts as one second, even if it is a long exposure.
