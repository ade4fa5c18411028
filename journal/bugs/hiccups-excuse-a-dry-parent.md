# One hiccup a second tied a viewer to a parent that had no stream

**Found by** an outside test of the tree at its limits.

**How it showed.** A viewer was held up for 140 ms about once a second. Its parent was cut off from above, and its siblings moved within 2 s. It asked nobody, and was dark for all 40 s.

**Cause.** One datagram that had waited for 60 ms made the viewer busy for a second, and a busy viewer left only a silent parent.

**Fix.** That excuse now holds only for a viewer that is *swamped*: one that has read none of the stream in time for a second. For any other, hiccups put a verdict off by one second.

**Tests.** TestAViewerThatKeepsPausingLeavesAParentThatFails and TestOnlyAPeerThatNeverCatchesUpIsSwamped

**Cost.** Such a viewer stands still for 2.8 s, where its siblings need 1.8.

**What failed.** Each rule had to keep a crowd that really lacks processor time calm. These are the refusals for each join in `starved --scale 0.2`, whose test allows 4.

| Swamped means | Seed 1 | Seeds 2 to 4 |
| --- | --- | --- |
| Busy, as before | 1.2 | 0.8, 1.6, 2.6 |
| A datagram has waited for 400 ms, and the parent has something to send | 6.4 | |
| No datagram was read in time for a second | 6.5 | |
| None of the stream was | 2.9 | 3.8, 3.1, 2.7 |
| **The same, and it lasts while any of the stream is read late** | 1.3 | 0.7, 1.8, 1.4 |

A starved viewer under a starved parent still reads pulses and short slices in time, so those prove nothing.
