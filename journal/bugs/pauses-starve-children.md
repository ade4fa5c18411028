# A peer that kept pausing sent half of its upload, and admitted viewers for all of it

**Found by** an outside test of the tree at its limits.

**How it showed.** An origin with `--upload 60Mbps` shared a quota of half a core with a busy process. It needed a tenth of a core, but sent 34 Mbps, and its 22 viewers lost 223 seconds in a minute.
With ten watching, it admitted 14 joiners, and all ten then lost seconds. A crowd of 130 with 37% of its time withheld had a median lag of up to 2.9 s.

**Cause.** The pacer made up only 10 ms of a late wake-up, so the rest of each pause was upload lost for good. Nothing lowered the figure for that: the children saw neither queue nor loss, and the processor's limit counts only busy time.

**Fix.** The daemon tells the node how long each timer or datagram has waited for it. `lane/pauses.go` then does this:

| Pauses take | The peer |
| --- | --- |
| Under 4% of the time | Does as before. One pause counts for at most 150 ms, so it never gets further. |
| More | Makes up 60 ms of each with a burst, which is less than the queue that counts as strain. |
| 10% or more | Offers only three slots and 5% more than the bursts have fed, and never the part of a pause that it cannot make up. |
| More than 4%, and the bursts lose datagrams | Sends evenly for five minutes, and plans with the time in which it runs. Those losses are not held against the line. |

It lets children go only if they fall behind.

**Test.** TestAPeerThatKeepsPausingAdmitsOnlyThoseWhomItCanFeed plays an origin and a server of 60 Mbps, with 10 watchers and 20 joiners. The simulator has learnt computers that pause for it (`Options.Pausing`). These are the origin's figures, on two or three seeds:

| Line, and pause in each 100 ms | Seconds lost by those admitted, before | After | Fed, after |
| --- | --- | --- | --- |
| A queue of 100 ms, 50 ms | 375 to 456 | 0 | 24 |
| A queue of 100 ms, 80 ms | 97 | 0 | 20 |
| A queue of 10 ms, 50 ms | 113 to 293 | 0 | 13 |
| A policer of 64 kB, 50 ms | 383 to 392 | 0 | 13 |

On real processes under the quota nobody loses a second now. The crowd's lag stays at 1.2 s, also with 45% withheld, and up to 9% of it then has the small picture. Simulated runs without such pauses are unchanged.

**Cost.** A pausing peer sends bursts of up to 60 ms, and takes joiners a few at a time. Behind a short queue it loses some datagrams once in five minutes, to learn that it must not.

**What failed.**

- At first only the uplink's pacer made pauses up. Behind a short queue nobody lost a second, but some children stayed 6 s late: their paths had been slowed during the bursts, and a path's own limit lost the pauses too. `ChargePath` mends that.
- A step of two slots left a server at 14 of its 26, probably because the origin's gate keeps about that many back. With three it reaches 20.
- Counting only the time that the pacer loses was rejected on paper. A lightly loaded peer is seldom paused while data waits, so it would have found out only after admitting too many.

**What is left.** A pause shows only from the first event that it holds up, so a server found 43% where 50% was true. Behind a policer it then took one or two viewers too many in two runs of three. They made it late, but cost no second. A page is told of no pauses.
