# After a camera's pause, a stream on a modest line stayed misdated

**Found by** an outside test of the fixes to the origins. It came with the fix for a backlog that passed for live.

**How it showed.** A still, detailed picture went at 1.8 Mbps over a line of 2.5 Mbps, and the camera's timestamps paused for 12 s. Viewers said that they were behind from then on, and a reopening lost 12.8 s.

**Cause.** A large keyframe takes most of a second on such a line. The bytes therefore predicted the arrivals better than the timestamps did, which was taken to prove a backlog.

**Fix.** A backlog keeps the line busy. If three or more pictures come one by one at their timestamps' pace, and the line's mean rate would have brought them 80 ms sooner, nothing is queued, and the timestamps set the pace.
A slow clock on such a line had the same fault, and another: its speed was measured up to a keyframe's arrival, and so seemed to be under 90%. The growth of the least lateness now counts as evidence too.

**Tried first.** Three pictures that carry under half of the mean rate. That mended the still picture, but not an ordinary stream with 15% to spare, whose small pictures are four fifths of the mean.

**Test.** TestAClockIsToldFromABacklogWhenKeyframesFillMostOfTheLine, and a case of TestASlowClockIsToldFromABacklog.

**Cost.** A backlog is forgiven wrongly if its line slows so that small pictures come at just their own pace, while the lateness stays steady.

**With a tenth or less to spare,** the line may never be idle for long enough to show it. There the origin looks at 16 s: lateness that falls back to the same level, within 25 ms, in each quarter of that time is a pause (TestAPauseOnALineThatIsNearlyFullIsForgiven). A backlog does so only on a line within 0.2% of the stream's rate. A reopening meanwhile [waits for the verdict](end-discards-backlog.md), and loses nothing.
