# Joining without the origin

**Problem.** Every joiner needed signed answers of 300 bytes from the origin, and one behind a NAT needed several. In `alert`, 80,000 viewers
lost 12% of the show with twice the upload that they needed. The crowd grew by 650 a second, and a ten times larger origin all but cured it.
So the origin's answers were the bottleneck.

**The limit.** 6% of 60 Mbps is 450 kB a second. That is 750 whole answers with their proofs of the time, or about 7,000 referrals of
64 bytes. A joiner whose link names nobody else must get one datagram from the origin, so 7,000 a second is the ceiling for such links.

All figures are simulated unless they say otherwise.

## Finding an entry peer

| Option | Result |
| --- | --- |
| The origin answers everyone (b90d308) | `alert` loses 12%. `stampede` has a join p99 of 30 s and loses 14.6%. |
| A fixed list in the link, and nothing else | Not built. The list is stale within minutes at 10% churn, and its few peers take the whole rush. It is kept as a first step, for servers. |
| A hash of the joiner's key picks a peer | Not built. It needs a routing table, which the design rules out, and ignores who has room. |
| **Any open peer answers, and any busy one refers the joiner to others, weighted by their room** | `alert` loses nothing, with a join p99 of 2.7 s. `stampede` has a join p99 of 7 s and loses 0.01%. |

An entry peer's room is only its word, so it counts up to 48. A liar then draws no more joiners than a good peer. A joiner asks the origin
after 1.5 s in any case. With a tenth of the entry peers lying or silent (`bad-entries`), join p99 is 3 to 5.3 s.

## What each later change gained

`nat-rush` has 3,000 viewers, a 6 Mbps origin and 160 joins a second. Each row adds to the one above.

| Change | Join p99 by seed |
| --- | --- |
| Permits and entry peers (2ef6d82) | 7.1, 5.9 s |
| An entry peer with no permit left gives one that it has passed on, unless room is short | 3.0, 11.3 s |
| A queued joiner keeps its entry peers unless room is short | 14.6, 3.1, 4.3, 3.9, 4.5, 4.4 s |
| Instead, the origin refers joiners that it has no permit for (dropped) | 15.9, 6.7, 3.9, 4.1, 4.5, 4.1 s |
| **A quarter of the reported room counts as supply** | 3.0, 3.2, 4.6, 3.5, 2.9, 4.5 s |

Two more changes followed. Sparing open relays during a rush took the seeds that meet 3.5 s from 7 of 10 to 9 of 10. Referring a joiner outside
an empty subtree took `bad-entries` from 5.5 and 6.3 s to 3.0 and 5.3 s. Weighting referrals by the permits for symmetric NATs gained nothing.

The first three rows treated symptoms. A trace of the origin showed the cause. Entry peers used up most permits on their way, and two children's
summaries carry only about 90 at a time. So the origin called room short with 1,400 slots free, and then had to admit everyone itself.
The design had said that no sum of claims should open or close the gate. That still holds for slots: reported room decides only who hands out the permits.

## The time

| Option | The origin's cost | Result |
| --- | --- | --- |
| One signature for each nonce | Grows with the crowd | After a restart, the audience's questions compete with joiners. `restart-rush` loses 0.37%. |
| Trust the time in the newest slice | None | Not built. A parent could replay an old show as live. |
| **Nonces are hashed together up the tree, and the origin signs one root** | Ten signatures a second | A proof adds 16 bytes for each doubling of a batch, and up to 100 ms for each level. |

The proof could also have been the place in the queue. It is not, because the queue exists only while room is short, and then only the origin
admits. Its own ticket needs no signature to check.
