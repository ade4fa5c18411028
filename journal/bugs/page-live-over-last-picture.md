# After a reopening, the page said "Live" over the last picture from before the end

**Found by** an outside test of the pages.

**How it showed.** For 6 s, in Chromium and Firefox. Viewers also missed those seconds.

**Cause.** Browsers keep `ended` true when more is appended, so the page never started the video, until five stuck segments brought a new decoder. The playhead lay just inside the first new segment, and took its date.

**Fix.** When a video that has run out is given more, the page seeks into that and plays. It does not say "Live" before that, which the first version did for a moment in one of six runs.

**Test.** TestBothPagesPlayAgainWhenTheBroadcastIsReopened, which used to wait long enough for the new decoder.

**Cost.** None.
