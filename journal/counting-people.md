# Counting people

The problem: the origin added up its children's summaries. Viewers who were cut off vanished from the console, a subtree that
moved showed twice, a child that failed its audit hid everyone below it, and keepers counted as people. The queue's length was
estimated from the pauses handed out, and read 0 for one joiner.

The checker was written first. It holds each figure to 2%, or one viewer, of some true value of the last 5 s.

| Option | Random schedules with a wrong figure |
| --- | --- |
| Sums of the newest summaries, and the estimated queue | 99 of 100 |
| Each viewer counts itself once a second, and each count is passed on once. The whole queue is counted by its questions. | 13 of 100 (8 of them the archive's figure) |
| The same, but a joiner counts itself unless it asks seldom or has no clock, and the archive's figure is unknown until the origin has caught up | 8 of 300 |
| **The same, and a peer with no parent writes to the origin each second** | 17 of 600: 7 archived, 5 queue, 5 watching |

Not built: a filter over the sums cannot tell a move from a departure, and a sketch of identities that is good to 2% at 200,000
takes several datagrams for each report.

A count that is passed on once is never too high, only too low when a relay dies with it. So the origin need not know whether a
second is complete: it shows the fullest of the last five. The fullest value of each figure by itself would also meet the limit, but the
three would then add up to a false peak whenever viewers fall behind.

It costs each viewer about two small datagrams a second, and the origin 1.3 MB whatever the crowd.

A wrong guess: taking the lower of the queue table's old and present length, to notice leavers sooner. In a queue of 2,580 the pause
hovers around the point where joiners count themselves, and the figure was 14% low. Without it the worst reading is 2.1% high.

In the simulator no reading was wrong in `cold-rush` and `stampede` at over 10,000 viewers, or in `cut` at 4,000. With real processes
none was in `smoke`, or in `shortage` at a tenth.

What is left, and why a wrong figure fails no random schedule yet:
- Relays that fail or are throttled in several seconds in a row lose counts in each of them, and the figure dips for one reading.
- A restarted origin can take over 5 s to be sure of the archive's figure, and says "at least" meanwhile.
- After the origin's disk was wiped, that figure stayed 2 to 4 above the items announced (seeds 171 and 397; 333 is alike).
- In a long queue, a joiner that leaves is noticed only when its next question is overdue. Squatters that had left stayed in it for 24 s (seed 579).
- After a restart with a clock that is seconds off, viewers are not counted until they have asked for the time. In a crowd of
  200,000 that takes minutes. This follows from the design, and was not measured.
