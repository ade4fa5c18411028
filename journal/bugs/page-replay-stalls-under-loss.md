# The page's replay stalled on a line that lost 1% of its packets

**Found by** trials of [the replay in a browser](../browser-replay.md). **It is partly open.**

**Cause.** SCTP halves its window at each loss, so three keepers together carried too little.

**Fix.** A keeper's window never falls under 24 KiB. These are single runs in Chromium on the lab's network, with four keepers and 1.9 Mbps.

| Line | Seconds played in 40 s, before | Now |
| --- | --- | --- |
| 80 ms, no loss | 40 | 40 |
| 80 ms, 1% loss | 37.3, with 3 stalls | 40, with none |
| 200 ms, 3% loss | 10 | 36, with 3 stalls |
| 2.8 Mbps with a queue of 60 ms | 35.5 | 37.5 |

**What else was tried.** These are Mbps for three channels in virtual time, and the share of packets that the narrow line dropped.

| Window | 200 ms, 3% loss | 2.4 Mbps with a queue of 50 ms |
| --- | --- | --- |
| As before | 1.1 | 2.07, 4% |
| Grows four times as fast | 1.7 | 1.77, 7% |
| Grows eight times as fast | 2.2 | 1.57, 10% |
| At least 16 KiB | 2.0 | 2.15, 12% |
| **At least 24 KiB** | 2.9 | 2.13, 17% |
| At least 32 KiB | 3.8 | 2.09, 23% |

**Cost.** On a line that is narrow and has a short queue, the replay gives way less to other traffic, and keepers send up to a third of the packets in vain. A higher floor would cost more there, so far and lossy paths still stall.

**Test.** TestThreeKeepersCarryTheReplayOverALossyPath. TestThreeKeepersCarryTheReplayOverALongAndLossyPath is expected to fail.
