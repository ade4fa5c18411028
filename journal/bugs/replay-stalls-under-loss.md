# The browser's replay stalls on a lossy line

**Found by** the developers, with `tools/pagebench -replay -loss 0.01`. This bug is open. It costs time, and no video.

**Cause.** A keeper sends over SCTP, which halves its window at each loss. At 80 ms and 1% loss, three keepers together only just carry 2 Mbps.

**Tried,** on real processes and Chromium at 80 ms and 1% loss, on a busy machine:

| The keeper's SCTP | Stalls in each trial of 35 s |
| --- | --- |
| As it is | 3, 3, 0, 3 |
| The window grows four times as fast, and the least timeout is 0.4 s | 3, 0, 0, 3, 0 |
| The window never falls below 20 kB, with that timeout | 1, 0, 0, 0, 0 |

The second is no cure. The third nearly is, but it switches congestion control off below 6 Mbps for the three keepers at that round trip, and below more on a shorter one.
A narrow line would then lose packets for as long as the replay runs, with its household's. Neither was kept. [More keepers at once](../browser-replay.md) had not helped.

**Not tried.** Sending the replay over a lane, as the live stream is. That needs a new protocol.

**Test.** TestThreeKeepersCarryTheReplayOverALossyPath, which is expected to fail. It runs the keeper's channel in virtual time, at 200 ms and 3% loss, where three carry about 1 Mbps.
