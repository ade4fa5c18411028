# When a viewer changes picture

## The problem

A viewer turned to the small picture only when it was queued or 8 s behind, and then started at live. So each lost place cost several dark seconds.
Slow lines did worse. Eighty phones on 0.6 to 1.5 Mbps, beside two idle servers, were dark for 31% of their seconds, and waited a median of 10 s for a picture.
Figures are simulated, on one seed each, unless they name a browser.

## Going down

| Rule | Result |
| --- | --- |
| Join the small tree at 8 s behind, and start at live | The seconds in between are dark. |
| Join at 2 s late if the parent has failed, and otherwise at 3.5 s. Ask for the seconds from where the full picture stopped (5f88c09b) | None is dark if the small tree has room. But after an outage of the origin everybody is 5 s late, and all took small slots while they caught up. |
| **The same, but a viewer that is being fed joins only if its lag is heading for 6 s** | Fifty plain random schedules had 454 dark seconds instead of 846, and fifty with a backup 1,409 instead of 1,439. Admission changed between those runs too. |

When nothing comes and nobody has anything newer, the origin itself may have stopped, and the small picture with it. Such viewers spread their joins over the audience, at 500 a second.

A joiner used to wait for the next small chunk to begin, which took 1.5 to 1.8 s from the parent's reply. It now gets the newest one even if that is whole already.
In a quarter of `crowd-small`, that alone cut those who waited over 6 s or had a dark second from 461 to 326, and the dark seconds from 140 to 66.

**The small picture cannot be made much earlier.** Signing it faster gains nothing, because a relay with a full upload still needs most of a second for a second of it.
So a player must cover that second. It can when the change is planned: in Chromium, the picture stood still for under 40 ms on the way to saving data and back.
When the line fell to 1 Mbps without warning, it stood still for 1.2 to 2.1 s in three runs, and lost no second. The target was 0.5 s.
Only a player that stays 3 s further from live, or a viewer that always takes both pictures, could meet that. Neither was built.

## Going up

The first design held a viewer's first full chunks back until the small picture had reached them. It could not do that for later ones without breaking promise 2,
so every return to the full picture skipped a second. It also ignored keyframes. Now nothing is held. The small picture goes on up to the first keyframe that it has not
reached, even after later full chunks, and the players put them in order.

## Finding that a line is slow

| Design | Cost | Verdict |
| --- | --- | --- |
| Try the full picture, as before | A full slot for 5 s or more, and the line is flooded meanwhile | The parent's first backlog came at 12 Mbps, and often drowned its own reply. The viewer then had no parent to leave, and never gave up. |
| Ask the small parent for a burst | 40 kB for each test, and a new message | By arithmetic it costs the tree as much as trying does. Not built. |
| **Watch the spacing of the small picture's own datagrams** | Nothing | A slice leaves as eight datagrams back to back, and no two can arrive closer than the line allows. It also shows at once when the line has recovered. |

The count of close pairs is used, and not a slice's whole time, because jitter stretches that on a fast line too. The parent says whether its own uplink is fast enough for the test to mean anything.
A joiner that is given a full slot at once has no such knowledge. It leaves after 0.4 s if the stream comes far too slowly, without a pause, through a long queue.
Together these took the eighty phones from 37% dark to 1%. What remained was the wait for small room.

A wrong guess was that spacing would cover most slow lines. Linux's token bucket passes a whole slice at once, as a carrier's policer does, so the line looks wide.
With Chromium behind one, the viewer tried twice and then waited two minutes, though the limit had been lifted. A viewer that has had the full picture now tries every 10 s at first, and then less often.

The small node used to give its place up like the full one when its stream was choked, and rested for up to two minutes. The cause was usually its own twin or a busy parent. It now never does.

## Overhead

| | Slices a second | Pulses a second | Sent to a phone, beside 300 kbps |
| --- | --- | --- | --- |
| As for 2 Mbps | 10 | 12 | 16% |
| **Whole slices, a tick after 250 ms, and no pulse before 290 ms** | 5 | 0 | 10 to 12% in Chromium: 326 kbps of IP packets over 40 s |

The price is that a failed parent is noticed after 0.6 s instead of 0.2 s. Reports and counts go the other way, and were left as they are.

## What a review and the random schedules found

- The small tree's bulletins did not name the chunks that were made off air, and its root signed those that were still in the encoder. Each of a viewer's two players now also refuses what the other knows to be from off air.
- The small picture said that the broadcast had ended before its last chunk came.
- A full node that asks nobody went on saying "ended" after a reopening.
- After a takeover, a higher number may repeat a second of the other picture. The screen compares times as well: signed ones on one clock, and local ones across two. A second in doubt is left out.
- A grant counted the other picture's children as of the last round, and so overbooked the upload when a silent one had come back.
- A viewer on 2.6 Mbps fetched the small picture only to relay it, and lost the full one. Without that, 110 schedules with home lines lost 876 chunks after admission instead of 1,283.

With a backup origin, one schedule in eleven still has a viewer that is not back within 15 s. Three were traced, with three different courses. In two the origin said that room was short.
The check asks for recovery below 85% of the slots, and does not count the upload that the small tree takes meanwhile. Whether that explains them is not known.

## Evictions

`sent-away` had come to pass any eviction after a search of 3 s. The checker now looks for a relay that the child could reach, and that had a free slot throughout that search.
Its first finds were its own mistakes: a relay that was 5 s late itself, a slot that was held for another peer, a rival origin, and a child that had left already.
In a crowd of 2,000 it found a true one. A browser tries about one relay a second, from offers that are often stale, while the origin keeps slots free for orphans.
No search of 3 s can rule that out, so from 200 viewers up the rule applies only if the eviction cost the child a second.
