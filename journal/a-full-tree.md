# A full tree after a fault

**The problem.** A slot has 2 to 6% to spare. After a drop of 3 s on the origin's line, the 4,000 viewers of `origin-line-drops` lost 2,663 seconds after admission and needed 60 s to get their lag back.
A takeover did much the same, and after a regional cut joiners got in while hundreds of viewers lost seconds.

All runs here are simulated, and each figure is one run of seed 1 unless it says otherwise. Most end at 80 to 90 s, to save time on a busy machine, so their shares are higher than the scenarios' own.

## What the time went on

A probe printed each second's lateness by depth, and what the uplinks carried. After a drop or a takeover, the origin and the servers were 98% busy, and 5 to 14% of that was messages.
Two thirds of the viewers were searching, nearly all in vain, since everybody was as late. Hundreds joined the small picture's tree, which took more of the same upload.

## A drop

These have 1,360 viewers, and a drop of 3 s.

| Design | Usual lag is back | Lost after admission | Dark | First picture p99 | Excused seconds that were dark |
| --- | --- | --- | --- | --- | --- |
| None | Not in 24 s | 157 | 1.4% | 31 s | 0.05% |
| **A bridge, by itself** | 2.0 s | 11 | 0 | 7.2 s | 0.006% |

Plain headroom had been measured before, on 4,000 viewers. Slots of 1.3 times the rate cut the 2,663 seconds to 7, and took 16% of the full places for the whole show.
A bridge costs nothing until an outage, and then each viewer about 5 s of the full picture. So no slack was added, and the slots are as large as before.

**How the small seconds travel.**

| Option | Verdict |
| --- | --- |
| Viewers of the full picture join the small tree | It needs 1,600 handshakes and slots at once, where 1,000 are free. Not built. |
| A new message beside the stream | It needs repairs, pacing and a store of its own. Not built. |
| **The origin signs them into the full stream** | Chosen. Lanes, repairs and buildings carry them like any slice. |

**How viewers learn to skip.** A heartbeat is not signed, and a new epoch would renumber the archive's chunks. A leap in the positions is signed, reaches everybody with the first slice, and needs no new message.

**Why the bridge outlasts the outage.** The small picture's own tree has a backlog too, and no smaller picture to turn to. It catches up with the upload that the full picture leaves meanwhile.
After a drop of 4 s among 680 viewers, 3 s of that in place of 2 s gained nothing in the first picture (12.4 and 11.6 s against 12.4 and 11.8, on two seeds).

| Longer drops, 1,360 viewers | Usual lag is back | Lost after admission | Excused seconds that were dark | First picture p99, with the outage |
| --- | --- | --- | --- | --- |
| 4 s | 2.4 s | 4 | 0.07% | 13 s |
| 10 s | 3.0 s | 4 | 30% | 22 s |

On the final tree, a drop of 4 s among 680 viewers meets every limit of the scenario on seed 1. We did not trace what shortened its first picture.

After the long one, the small picture's tree resumes 4.5 s late, and needs about 15 s to catch up. Skipping there would darken three more seconds for everybody in it, so it does not.
`recovery.usual_lag_within_s` sees only the full picture.

**Wrong guesses.** The first bridge never began, because requests still reach a muted origin, and each new child counted as a sign of life. And the console was wrong twice: it counted a bridge's viewers
first as behind, and then as watching the full picture. They cannot say which they see in that tree's count, but the origin knows the seconds of its bridge.

On real programs, Chromium, Firefox, ffmpeg and VLC played through a bridge, and the archive had every frame in full. A gateway's segments are the same everywhere and have one picture each, so its full playlist skipped 10 s after a drop of 3.5 s.

## A gateway at a bridge

| Option | Verdict |
| --- | --- |
| List the small seconds in the full playlist | Two gateways that had got a second in different pictures would disagree, and a change of picture needs a break that the origin has not counted. Not built. |
| Fetch the full seconds from the keepers (fe8290f6) | It still skipped 7 s. The origin first waits up to 6 s for keepers to get a chunk from the tree, and the last one was archived 14 s after the line was back. |
| **Fetch them from the origin** (d92cdb3e) | Chosen. Its line is nearly idle during a bridge, and it needs no keepers. Anybody can ask, so it gives out only the chunks of a bridge, each eight times at most. |

At first the fetch had only the archive's trickle while any slice waited, and most runs on a busy machine skipped 4 to 6 s. I first blamed a late small picture, and a log line showed the timeouts.
With the origin's upload for 2 s after each request, eight of ten runs on an equally busy machine skipped nothing.
In the other two the full picture stalled for the ordinary viewer too, just as it resumed, for 4 and 33 s. ffmpeg was starved then. We did not rule out that the fetch's upload has a part in it.

A later check had two origins, two gateways, two programs and a page, and a tree with a little room. In the five bridges whose seconds the gateways fetched, a viewer's lag
rose by 0.5 to 2.6 s as the full picture resumed, and was back within 9 s. In the one whose fetch failed it did not rise. No second was lost.
The cause is likely the upload: the archive's bytes are charged to the tree's pacer, and for those 2 s the origin's deposits to keepers get it too.
That cannot explain a stall of 33 s. The cure would be to give the upload to the gateway's call alone, which the socket's one limit cannot do.

That check also found that a gateway fetched nothing after a takeover. It waited 4 s for the origin that had failed, and it asked only for numbers of the run that it had played.
It now asks both origins at once which of them acts, and follows a bridge into the new run.

A gateway still skips if the origin does not answer in 4 s, or if it lacks over eight seconds, as after a long drop.

## A bridge beside a backup

The bridge was off once two origins were paired, on the guess that the backup takes over first. It does not if it is down, or behind the same line.
These are `origin-line-drops` at a sixth of its size, with a backup, until 90 s. Each cell has the seconds lost after admission, the dark share, and when the usual lag was back.

| Fault | No bridge | The acting origin bridges | **A run that takes over also inherits the outage** |
| --- | --- | --- | --- |
| The backup is down, and the line drops for 3 s | 249, 2.3%, never | 0, 0, 3 s | No takeover |
| Both lines drop for 3 s | 327, 4.0%, never | 4, 0.27%, 20 s | 0, 0, 24 s |
| The origin dies while the backup's line is down for 3 s | 986, 4.7%, never | The same | 0, 0.03%, 3 s |
| Both drop, and the first origin dies a second later | 506, 3.1%, never | 31, 0.69%, never | 0, 0, 15 s |

The last column also has the hold for a late crowd, which is described below. We did not trace why two rows still need over 10 s for their lag.

- A new run begins a bridge if no child has reported by the time that its backlog is 2.5 s. At 3 s it never did, since the line came back just before. An ordinary takeover is heard at a backlog of 1.9 s at most, and has no bridge.
- A bridge's slices count on with the full chunks, so a witness's proof would make the backup skip the small seconds that were still owed. The beacon now names the first of those.
- The other origin does not count as a child that is reached, since it may be on the same side of the line.
- Two runs also had the console count up to four viewers too many as behind, for two readings. That is open, and was not traced.
- **A mistake.** When all of a hidden origin's servers restarted, the bridge lingered for 2 s, though they had no backlog. It now ends at once if every child has started afresh (b1c1e7af).

## A takeover

A bridge would cost every viewer about 3 s of the full picture, which is over ten times what `takeover-when-full` allows. So the tree must really catch up.
The backlog is 1.4 s, or 2.6 s if the last chunk has to be sent again, and the spare upload clears about 0.1 s each second. That cannot take under 10 s.

So the bulletin tells how late the crowd is, and a viewer that is no later than that keeps still. These have 4,000 viewers. With 2,000, all variants took 15 to 17 s and lost almost nothing, so only the full size shows anything.

| Design | Lost after admission | Median lag | First picture p99 | Usual lag is back |
| --- | --- | --- | --- | --- |
| None | 358 | 3.6 s | 21 s | Not in 19 s |
| The delay, taken to be 2 s at first. It stops only the search for a faster parent. | 168 | 3.5 s | 19 s | Not in 19 s |
| And large branches catch up first | 149 | 3.5 s | 19 s | Not in 19 s |
| **The delay is taken to be 3 s, and also keeps viewers out of need and off the small picture** | 91 | 2.3 s | 4.4 s | 16 s |

The last row is from a later tree, in which the fault may have fallen better. Large branches first gained 0.2 s of median lag among 2,000 viewers, on one seed.

**Free places stay free.** The three rows with a delay also had the new origin keep its free slots for 3 s, for the old one's children to catch up with. It then had 11 children in place of 22, and they were level within 2 s.
But the servers below them were the limit. Without it the last row lost 107 seconds and took 17 s, so it is gone: see the commit "Let a new origin take any orphan again".
A first version refused even viewers in need, which breaks a rule of the slots. Keeping free places in the whole tree was not built, since churn frees only 0.2% of them each second.

## Promise 4 in a crowd

Among thousands somebody is always late, so the hold of small audiences would never end. In a crowd only viewers without a place tell the origin, the more seldom the larger it is.
Joiners without upload are then kept off the relays that those viewers can reach.

| `region-cut-off` | Violations | Lost after admission | Dark | Dark after a first picture |
| --- | --- | --- | --- | --- |
| 2,700 viewers until 90 s, none of these changes | 68 | 1,024 | 1.1% | 0.8% |
| Until 78 s, with a hold for viewers in need | 11 | 1,022 | 1.9% | 1.2% |
| 1,360 viewers until 78 s, no hold | 1 | 228 | 0.27% | 0.21% |
| The same, with a hold after 0.4 s without a parent | 0 | 213 | 0.55% | 0.16% |

So a hold removes violations, saves few seconds, and leaves joiners dark. Two versions held far too much:

- One counted viewers that were in need under a parent which still fed them. After a drop of 4 s it left 1.4% of the seconds dark, against 0.09% without them.
- One held joiners out of the small picture while half its slots were free. In `wifi-crowd-small` at half its size that left 0.85% dark, against 0.008%. That tree now holds none for a class that has room beyond its reserve. The table is from before that.

**The scenario's limits are still missed.** Three seconds after the cut, 250 viewers of the full picture had no place, and under 30 full slots were free. That lasted for over 10 s.
In the small tree 150 ordinary orphans were over 4 s late beside 1,000 free slots at homes. Others had taken the open hosts' last 200, which were all that the strict ones could use.
A hold cannot cure that: a viewer of the small picture that loses its parent has the seconds of 3 s earlier still to come, so a joiner of the very next moment counts as admitted before it.
The next thing to try is to get the homes' permits to the servers faster, and to keep ordinary orphans off open hosts while the bulletin names the strict class.

**A third version held too much.** In `long-stalls`, viewers whose own lines froze sent the word all the time, and joiners waited beside ample room. With one picture, the hold now needs a tree that is full for the class.
On seed 7, 13,154 seconds were lost without that, 97 if room only had to be short, and 2 with it.

**A crowd that is late as a whole.** After the takeover in `hidden-origin`, joiners took the full slots that came free while others lost seconds, which gave most of its 124 violations that we read.
Joiners without upload now stay on the small picture while the bulletin tells of a delay (88fbcc77). Its own gain was not measured.

**What is left after a regional cut.** With that hold, the full size until 84 s had 12 violations, and all were of the seconds 52 to 57, with the cut at 55 s.
In seven, a viewer of the small picture lost the seconds from 52 or 53 s on, and a joiner was admitted 0.2 to 1.7 s after the cut. No word to the origin and back is that quick.
In the other five, the viewer lost the second of 53 s under a parent that had taken a joiner 8 to 15 s before. So only a quicker place for those orphans can help.

## When the cut takes most of the tree

At a sixth of its size, `region-cut-off` has one server. On seed 1 the cut left 32 of 360 viewers connected to the origin, and the tree needed 10 s to grow back.
A trace of the origin showed why. It believed one heavy orphan in 500 ms, and a branch of two or three used that turn up. Leaves in need took its credit. A branch of 61 was refused for over 5 s.

An origin whose own count falls to under a third now keeps its credit for branches of 8 or more, for 10 s, and believes them as often as they come. The leaves have the small picture meanwhile.

| Seconds lost after admission, on wide lines | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 1,154 | 383 | 995 | 66 | 50 |
| The bulletin tells the delay even when under 200 are left | 1,059 | 404 | 1,019 | | |
| **Credit for branches of 8** | 243 | 383 | 688 | 66 | 50 |
| Also for small branches with three slots | 343 | 383 | 688 | | |

On seeds 2, 4 and 5 the rule does not act. It gave seeds 1 and 3 four and one `lost-to-joiner`, where they had none. It has not been run at full size.

## Where the scenarios stand

[Later runs](full-size.md) have several seeds, and show that an ordinary takeover can begin a bridge after all.

These are the whole scenarios at their full size, on seed 1, with all of the above but the last section.

| Scenario | Limits | Lost after admission | Dark | First picture p99 | Usual lag is back | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `origin-line-drops` | All met | 127 | 0, and 0.02% of the excused | 4.7 s | 3.0 s | 1, before the fault |
| `takeover-when-full` | All met | 265 | 0.03% | 4.6 s | About 16 s after the takeover. The scenario counts from the first origin's return. | 1, of a second from before the fault |
| `region-cut-off` | All three missed | 519, or 0.22% on wide lines | 0.25%, and 2.1% of the worst 10 s | 19 s | 8.0 s | 16 |

Later runs at full size, on seed 1, were cut short by a busy machine, and none has the introducers' permits. `origin-line-drops`, `phone-alert`, `audience-triples` and `origin-returns` were not run again.

| Scenario | Build, and end | Lost after admission | Dark, worst 10 s | First picture p99 | Usual lag is back | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `takeover-when-full` | Just before 18a41c38, 112 s | 42 | 0.17% | 4.1 s | **13 s** | 0 |
| `region-cut-off` | About 88fbcc77, 84 s | **623** | **1.4%** | 20 s | 16 s | 12 |
| `everybody-reloads` | Just before 18a41c38, 91 s | 79, and **56% lost their place** | **11%** | **21 s** | 12 s | 8 |
| `hidden-origin` | aeea2c38, whole | **2,640, or 0.57%** | 0.59% | 9.1 s | 38 s | 124 |

The takeover's backlog is 1.8 s, since the chunk that was under way is sent again, and the tree clears about 0.1 s each second. A bridge would cost over ten times the seconds that the scenario allows.
The next thing to try is that viewers keep the part of that chunk which they have.

On 89 real processes, `origin-line-drops-lab` at 0.3 of its size had its usual lag back after 3.0 s, with no dark second and no violation. At its full size the machine was too busy to say anything.
