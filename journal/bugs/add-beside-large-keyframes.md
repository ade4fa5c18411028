# `add` costs a live feed frames if its keyframes almost fill the modem's queue

**Found by** the developers: a real SRT feed lost 3 of 1,260 frames on a line of 2 Mbps, with a queue of 100 ms and a round trip of 150 ms. This bug is open.

**Cause.** A keyframe leaves at once, and takes 90 ms of that queue. `add` learns of it a round trip later, so a few of its packets can be in the queue already, and the keyframe's end is dropped.
It then slows down, and in time speeds up again.

**Why there is no fix.** `add` is told neither the queue's size nor when the next keyframe comes, and it cannot see the feed's losses. It finds what the line has to spare only by making a short queue.
With `--max-upload 250kbps` that feed lost nothing, but [no fixed limit suits every line](../station-yield.md).

**Test.** TestAnUploadLeavesRoomForAKeyframeThatAlmostFillsTheQueue, which is expected to fail. It plays the real rate control on a model of that line, where 5 of 60 keyframes are cut short.
