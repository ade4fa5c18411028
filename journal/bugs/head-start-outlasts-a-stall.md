# One stall after an encoder's opening burst left all viewers late for good

**Found by** an outside check of the clients' record.

**How it showed.** ffmpeg had been started 14 s before its line was up, and the origin froze for 10 s just after it connected. Viewers stayed 11 s late, and said "behind", until the encoder connected anew.

**Cause.** The origin lets an encoder catch up by the shortest wait since the wait last grew. Pictures that a stall has delayed wait less, and the wait then returned only to its old level. So that shortest wait stayed near zero. It also did after one catching up.

**Fix.** The origin judges a level wait anew after each harmless one, and after each catching up. The warning of a fast clock still goes by the longest wait ever.

**Other options.** The shortest wait of the last 4 s would take a source that sends batches of over 8 s for one with a head start, at every batch. TestPicturesThatComeInLargeBatchesHaveNoHeadStart guards that.

**Test.** TestAHeadStartIsMadeUpWheneverItsLineStalls, which failed without the fix.

**Cost.** Viewers get one more gap in such a case.

**Still open.** The same check saw viewers say "live" for the first 8 s of such a queue, whose pictures were 11 s old. TestTheFirstPicturesOfAHeadStartPassForNoYoungerThanTheyAre is expected to fail.
A picture is at least as old as the video that has come after it is long. But the origin queues bytes, and parses them only when they are due. A cure would queue parsed pictures, which was not tried.
Dividing the queued bytes by the rate was rejected without a trial, since filler in MPEG-TS would then make a sound encoder "behind".
