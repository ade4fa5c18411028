# The report's dark seconds are wrong in three kinds of outage

**Found by** an outside test of the operator's tools. All three are still open.

| How it shows | Missed | Counted | Cause | Test |
| --- | --- | --- | --- | --- |
| A relay is cut off with its viewers | 135 | 59 | `noteOutage` takes a parent that is alive for a way to the origin, so nothing is told again. | TestTheOutageOfViewersBehindARelayThatIsCutOffIsCounted |
| One viewer hears nobody and leaves, and later another is cut off | 27 | 8 | `retoldIn` has one pool of marked seconds for the whole audience, which never expires. | TestOneViewersOutageCancelsNoOthers |
| Lines drop while the source is idle | 0 | 12 | A viewer that is cut off counts each second as lost, and nothing takes that back. | TestAnOutageWhileTheSourceIsIdleCountsAsNoLoss |

**What was tried.** The first has a fix of one line, with which its test passes: `noteOutage` also marks while `Parent.Trouble` is `Starved`.
Seconds that are told again make a count a few bytes longer, so 4 of 24 random schedules then played differently, with the same losses. That [deals the sweeps anew](../fixes-that-dealt-the-seeds-anew.md), and there was no time for a pass of them.

The second needs a viewer to say which span of time it tells again. Letting the pool expire would not do in a crowd, where marks arrive all the time.
