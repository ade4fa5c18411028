# Faults that were seen once, tried again

**Found by** the developers, each in a single run, and none with a known cause. They were tried again at e901fae, on 32 cores that were nearly always full. No code was changed, so there is no new test.

| What was seen | The new trial | Result |
| --- | --- | --- |
| [One of 400 children stopped](../many-children.md), under a relay of a newer build | `tools/relaybench -children 400 -churn 0.1 -time 10m`, with one build, on loopback | It did not repeat. 811 children played 241,819 chunks, none was lost, no child was left behind, and lag p99 was 1.12 s. Mixed builds were not tried, as a broadcast must use one. |
| [A viewer of an experimental build exited with 0](../handshake.md) | The 17 runs on real processes below, with about 750 viewers in all | It did not repeat: the checker reported no violation. That build's carrier is gone, and a process now logs why it stops. |
| Admitted viewers lost 7 chunks in `operator-player` | Seeds 1 to 14, on real processes | It did not repeat. Nothing was lost after admission. |
| A viewer lost one chunk in `keepers-leave` | Seeds 1 to 3, on real processes | Seeds 1 and 3 lost none of 43,416. Seed 2 lost 568, spread over all the viewers, while they waited for a core for 399 of 600 s. That looks like [busy processors](busy-processors.md), but was not traced, and could hide a single loss. Every item was archived in all three. |
| [A joiner waited 172 s](../takeover.md) at the origin that stood by | 20 simulated minutes of `wild` with a backup, and the first origin killed every four minutes | It did not repeat. The slowest of 2,860 joins took 6.8 s, and no chunk was lost. Join p99 was 4.7 s, over the 4 s that the scenario allows with no takeovers. |
| [With 50 keepers, 23 of 528 items were not archived](../simulator-archive.md#too-few-keepers) at the end | `eclipse-stations --scale 0.1`, simulated | Two were still not archived, though their stations had sent them. Neither was reported as done. That looks like [keepers that pass pieces on slowly](slow-pulls-hold-add.md), which is a known issue, but was not traced. |

One more needs no fix, and was not tried again. For some seconds after a sleep, `lag_s` [read 1.5 s too high](../other-systems.md#a-real-sleep). A viewer's clock errs only forward, on purpose, so that it never says "live" wrongly.
