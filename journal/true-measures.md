# Measuring the tree truly

Three figures misled, two builds could not be compared, and the scenarios could not describe a crowd of phones at home. All runs here are of the sixth release's tree, on seed 1 unless they say otherwise.

## Comparing two builds

One millisecond on a timeout changes most schedules, and the count of `lost-to-joiner` does not track harm. So `umbra-lab compare` plays the same seeds on two programs, and gives the ratio of their summed losses.
It starts a process for each run and reads its JSON report. That works with the sixth release's `umbra-lab`, which knows nothing of it.

| The interval | Why, or why not |
| --- | --- |
| Bootstrap | Not built. With the 3 to 5 seeds that a large crowd allows, it cannot reach beyond the seeds' own ratios. |
| The delta method | Not built. Each seed's term is at most 1, so one seed with nearly all the loss would get a narrow interval. |
| **A jackknife of the logarithm, with Student's t** | It needs no random numbers, and gives no interval if one seed has all the loss. |

On made-up losses with a long tail, it held the true ratio in 92% of 1,000 trials with 3 seeds. With 30 and with 300 it was between 92 and 97.5%. I had guessed that 3 seeds would reach 95% too.

"Played alike" compares the timeline and the simulator's counts of packets, bytes and timers. Whole reports would differ whenever a measure is mended.

## `room_used`

It divided those playing the full picture by the slots in all the upload, including the upload that carried the small picture.
Now each small picture is first taken off the line that sends it, and the slots are counted in what is left.

| Run | Before | After |
| --- | --- | --- |
| `crowd-small` | 0.747 | 0.889 |
| The 57 viewers of TestRelaysBehindSymmetricNATsAreUsed, seeds 1 to 3 | 0.754, 0.754, 0.737 | The same, since the slots left still exceed the crowd |

The other way was to add the small pictures to those playing, as fractions of a slot. I did not build it, because many small pictures travel in remainders that were never counted as slots, so it could pass 1.
The chosen way has a fault of its own: one small picture can spoil a whole slot, and the rest of that slot then counts as no room. `--upload` shows such remainders.

The floors in TestTheWholeCrowdMeetsItsLimits rose by the same 19%, from 0.7 to 0.84 and from 0.8 to 0.96. That test has 200,000 viewers, and was not run.

**A wrong guess.** The first version read 1.000 wherever there was a small picture, and I suspected the new loop. The fault was older: a span that began and ended within one tick of 0.1 s
subtracted its slots and never added them. So a peer that left at once took its slots out of the count for good. That touched the safe slots too, and is fixed.

## `overhead`

It divided the bytes on uplinks by all the bytes played, although a building plays many copies of one.

| Run | Before | After |
| --- | --- | --- |
| The lab, with five of six viewers on one line | −37.7% | 10.6% |
| The simulator, with 24 viewers on the origin's computer | −100% | 35.8% |
| The simulator, with 24 viewers on one line | 13.6% | 13.6% |

I expected the simulator to be wrong about buildings, but it already counted their paths. Now both count all that passes on a local network.
The other way was to leave out the chunks that came from the same line. The lab learns a viewer's parent only once a second, and with 250 screens to one copy, a few chunks put down wrongly would swamp the figure.

## The new figures

- `recovery.usual_lag_within_s` cannot use the timeline's medians, since those leave out excused chunks, which include the first 5 s after an outage.
  If the lag never comes back, the figure is absent and its limit is missed. Giving the time left in the run would pass any limit when the last fault comes late.
- `dark_excused_share` is 0 in a takeover, because nothing is excused while a backup runs. Those seconds are in `dark_share`.
- `metered_relayed_mb` counts all that phones on mobile data relay, since the page asks nobody for consent. Once it does, the draw for `agrees` belongs in the director.
- The safe slots still leave out every phone. They must take in those on Wi-Fi when phones relay.
- A locked page counts as a viewer until it is frozen, because it may relay and be counted until then. Its last 8 s are owed to nobody in any case.

## Where the targets stand

| Scenario | Lost | Dark | Dark after a first picture | First picture p99, s | Violations | Other figures |
| --- | --- | --- | --- | --- | --- | --- |
| `wifi-crowd-small` | 61.1% | 0.0003% | 0 | 5.2 | 0 | It misses only `lost_share <= 0.24`. Room used is 0.877. |
| `origin-line-drops` | 65.6% | 0.91% | 0.083% | 33.7 | 57 `lost-to-joiner`, 3 `sent-away` | The usual lag is back after 60 s. 2,663 seconds are lost after admission, and 0.26% of the excused ones are dark. |
| `hidden-origin`, at a quarter | 59.2% | 0.30% | 0.17% | 17.8 | 26 | All 1,726 viewers are strangers, and nothing is archived. |
| `everybody-reloads`, at a quarter | 61.7% | 1.3% | 0 | 14.5 | 2 | 84% of the pages lose their place. |

I expected `hidden-origin` to be wholly dark. The first origin indeed sends nothing. But a backup that stands by writes to the link's servers, which opens their way to it.
It takes over after 1.5 s, and feeds the crowd through them. So `takeovers >= 1` is met for the wrong reason, and the first origin's death changes nothing. With no backup, everybody is dark.

## Where the upload goes

`umbra-lab sim --upload` counts what the uplinks carry, and puts the rest of each line down to a cause once a second. It reads only the nodes' public status, so that it survives changes to the tree.
The price is that free slots which are held back are not told from those on offer, and margins are not told from remainders.

| Use, % | `crowd-small`, 130 to 150 s: 15,240 Mbps | `wifi-crowd-small`, 30 to 160 s: 27,100 Mbps |
| --- | --- | --- |
| Idle on phones | 25.1 | 66.4 |
| Idle on shared lines, without UDP, or behind symmetric NATs | 9.6 | 4.0 |
| Idle for other causes | 7.0 | 3.4 |
| Free slots | 4.0 | 2.5 |
| The small picture | 13.3 | 6.2 |
| The full picture's headers, messages and repeats | 4.6 | 2.3 |
| **The full picture, watched** | **36.5** | **15.2** |

A trial that read the nodes' inner state gave the same figures for `crowd-small`, to within 0.1 of a point.

## The runs are as before

The builds from before and after these changes played 186 seeds alike: 60 of each family of random schedules, and two each of `smoke`, `operator-player` and `browsers`.
