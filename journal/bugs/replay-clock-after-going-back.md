# After going back in the replay, the page gave a wrong time

**Found by** a separate check of the [fix for rare keyframes](rare-keyframes-freeze-pages.md), which had caused it. Seconds 5 to 15 were all dated as second 26.

**Cause.** The page forgot the dates of video whenever hls.js asked how much it might remove. But hls.js removes nothing once it has loaded the end.

**Fix.** Dates are forgotten only for video that has gone. The test is TestThePageDatesAPictureThatItHasGoneBackTo, and there is no cost.
