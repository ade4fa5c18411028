# After all relays restarted, the tree regrew one level at a time

**Found by** the scenario `relays-restart`, which missed its limit: 3.1% of chunks were lost after admission, where 2.5% may be.

**How it showed.** Every relay is killed and starts again 2 s later. Two seconds after that, 261 of 360 had measured their upload and still had no place, and the viewers below lost 3.6 chunks each.

**Cause.** A restarted relay [fetches the last 2 s](../late-viewers-first.md), and a relay offered no slots until it had caught up. So each level waited for the backlog of the one above.

**Fix.** A relay that has just restarted offers its slots at once. The joiners below it want that same backlog.

**Tests.** The transcript `late-restarted-relay-takes-joiners`, and TestRelaysRestartMeetsAllItsLimits.

**Cost.** A joiner that is sent to such a relay in its first seconds starts up to 2 s late, and catches up with it.

## Attempts

These are chunks lost after admission by 640 viewers, on one seed of a shortened scenario.

| A restarted relay fetches | It offers slots | Lost |
| --- | --- | --- |
| 2 s | Once it has caught up | 2,075 |
| **2 s** | **At once** | **1,475** |
| 3 s | At once | 1,539 |
| 4 s | At once | 2,057 |
| 3 s, and an orphan gives up missing slices after 4.2 s in place of 5.5 s | At once | 1,462 |

With this rule alone, seeds 7 to 10 of the whole scenario lose 1.8 to 2.1%, and join p99 falls from 10.3 s to under 6 s. Each viewer still loses about two seconds.
