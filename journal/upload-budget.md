# How much a peer may send

The problem: the tree was excellent on good lines and collapsed beside bad ones. Each collapse came from a peer that misjudged its own
upload, or from trouble that made more work. All figures are from a machine that others were using heavily. Simulated ones are exact, and real ones are single runs.

## A child's slow line was taken for the parent's

One school with a full line took two idle servers from 620 slots to 9. The verdict counted children, so one building outvoted everybody, and the cut then went towards what the school received.

An earlier trial gave each address one vote, which cured one school and not two. It then asked for four addresses at a lightly used peer, which five schools would pass.
The rule that was kept asks what a witness can know. One that shares its address, or has never had the whole stream, may have filled its own line.
Such witnesses count only if nobody is calm and the children ask for a quarter of the upload. The servers keep all 620 slots.
What remains: a peer that is over a quarter full, and whose children are all slow at once, still cuts. That lasts until they leave.

## A viewer that cannot download the stream

It played one chunk, so counted as admitted, and then moved from parent to parent, blamed each, and told the origin to hold joiners back. Now it rests.

| Variant | `slow-neighbours --scale 0.25`: lost on wide lines | `random --lines`, 500 seeds: with `lost-to-joiner` |
| --- | --- | --- |
| No rest | 10.7% | 3 (at 2801a211) |
| Rest after 2 s of a choked stream, or after 6 s if the line had carried it for 10 s | 0 | 10 |
| **A viewer that has played must also be behind, and a second sender must do no better** | 0.04% | Not run again |

The wrong guess was that one sender is evidence. A throttled relay with one child never cuts its rate, so its child sees what a slow line shows. Those viewers gave up good places in a shortage.
A joiner has nothing to lose, so it still acts on one sender, but its first rest is only a second. Rests of 1, 4, 16 and 64 s made more tries in the first minute than 1, 10 and 120 s, for no gain.
Those rests kept a viewer dark for 33 to 63 s after its line had been slow for 45 or 70 s. So a line that had carried the stream for 30 s rests at most a quarter of the time since it gave up.
With 10 s in place of those 30, `slow-neighbours` missed its limits on two seeds of five. With 30 s it meets them on four of four.
A try still takes a full slot for one to three seconds. A burst from a peer that is no parent would avoid that, and was not built.

At full size the wide lines still lost 42 to 267 chunks of 210,000, where 21 are allowed. The guess was that the tries used up the servers' slots. It was wrong: there were 1,000 free.
A trace showed a home relay that got 450 requests a second for introductions, and passed on none. It took its budget in two steps, and under load the first always used up what the second needed.
With one step, and a budget of their own for the answers, the wide lines lost nothing on seeds 1 and 2, before leases.

## Handshakes

A fixed 200 a second stopped the stream of an origin that had sagged to 6 Mbps, and was too few for one with 60.

| Handshakes may use | `origin-sags` loses | `link-servers-lost` loses |
| --- | --- | --- |
| 200 a second | 32% | 9% |
| What the stream leaves, from 3% to 20% of the upload | 0.004% | 0.56% |
| 20% while the children keep up, and else 2% | 0.046% and 8.6%, on two seeds | 261 chunks, about 0.03% |
| The same, but after a sag no more than the stream and the reserve leave | 0.03%, 0.39% and 0.32% | Not run |
| After a sag what the stream leaves, whether or not the children keep up, and always 3%. From here on with leases. | 18% and 22% | 0.029% |
| **The same, once a newcomer no longer counted as calm** | 2,233 and 2,852 chunks in the first 88 s, where 807 are allowed in all | Not run again |

In a rush a sound origin must borrow from the stream, and its children make that up. After a sag, 20% starved the one child that was left. The origin took that as a reason to grow its figure at full speed,
reached 20 Mbps on a line of 6, and cut again, about every five seconds. That growth is still too eager.
The 18% and 22% came from the new verdict. A child that had not reported yet counted as calm, and new children kept coming, so the origin grew back to 60 Mbps and stayed there.
What is still lost is nearly all the wait of joiners, and its cause was not traced. On seed 3, twice the share for handshakes lost 3,662 chunks, and steps of 8% after a failed growth lost 3,325.
Browsers that get no handshake cannot be counted, so the origin reports them as unanswered.

## The processor

A relay with `--upload 10Gbps` and 1,500 browsers kept all of them, and they lost 40%. These runs offer 3,000 stand-ins to a relay on one thread.

| What counts as load | Admitted | Lost |
| --- | --- | --- |
| All the time under the peer's lock, up to 55% | 357 by RTP; 116 to 189 by data channel | 0 |
| **Sending, and being behind with reading, up to 50%** | 536 by RTP; 158 and 265 by data channel | 0 |

Small turns merge as a peer gets busier, so their sum overstates the load. The first measure also could never see a full core, because decrypting happens outside the lock.
Between 50% and 80% the peer keeps its children and takes no more, so noise costs nobody a place. Bytes sent were rejected as the measure of work, because a pause at the source would then look like a very slow processor.
They are used only while the children are falling behind.

A relay with 250 programs as children needs 13% of a core. It was frozen and woken in turns, with no other room for its children. Each figure is one run on a busy machine.

| Frozen for | Chunks lost with no limit | With a limit that cuts whenever it is busy | **With one that cuts only while it or its children are late** |
| --- | --- | --- | --- |
| 120 ms of every 150, for 20 s | 0 | 0 lost, none sent away | 0 lost, 32 sent away |
| 200 ms of every 250, for 15 s | 0 | 6 lost, 33 sent away | 0 lost, 38 sent away |
| 75 ms of every 81, for 30 s | 4,987 | 4,503 lost, 81 sent away | 3,754 lost, 68 sent away |

These runs do not tell the two limits apart, because the machine's other work decided how late the relay became. The second was chosen because it cannot cut a relay that keeps up: in the first row, the first cut 565 Mbps to 474 while nobody was late.
Neither helps much in the last row: a child that finds no other parent still gets what the line leaves, and so takes as much time as before. Pacing at the processor's limit would end that, but it would cost those sent away in the first two rows their stream.

## Overload that fed itself

The fault `starve` gives processes half the processor time that they need. Four things then made more work:

- Time in a viewer's own socket passed for a queue on the line. The viewer reported five times as often, and its parent cut its upload and sent children away.
- The same viewer blamed its parent and searched.
- Late viewers asked each other for a better place without pause.
- A node that was always woken late put its round off each time, and so sent no reports or heartbeats.

The four were changed together, so what each gains by itself is not known. These are for `starved --scale 0.4`.

| | Refusals | Cuts | Deepest | Lost | All live again after |
| --- | --- | --- | --- | --- | --- |
| Simulated, before | 15,502 | 700 | 14 | 23% | 8.9 s |
| Simulated, after | 680 | 0 | 7 | 14% | 3.7 s |
| Real, before | 61,785 | 55 | 24 | 33% | 44 s |
| Real, after | 16,250 | 18 | 15 | 28% | 38 s |
| Real, after, at `--scale 0.18` | 2,541 | 2 | 10 | 10% | 2.7 s |

In the real runs at 0.4 the machine was so busy that the processes got only just what they need after the fault, too. A crowd with no time to spare stays about 7 s late.
In every real run, two or three keepers said `behind` up to 0.8 s too late while they were starved. Each had a two-hundredth of a core then.

The whole of `starved` then ran on an idle machine with 32 cores: 1,000 real processes, the two commits in turn, both in the later one's lab. Each cell is seeds 1 / 2 / 3.

| | 2801a211 | 7b36a5ea |
| --- | --- | --- |
| All live again after, s (limit 15) | 9.2 / 11.5 / 14.1 | 12.5 / 14.2 / 10.6 |
| Lost, % | 18.4 / 18.1 / 15.4 | 14.4 / 14.9 / 10.9 |
| Mean depth, in the worst 10 s | 6.2 / 7.3 / 5.8 | 4.7 / 4.5 / 5.9 |
| Deepest | 14 / 16 / 15 | 14 / 15 / 14 |
| Violations | 66 / 7 / 4 | 7 / 5 / 0 |

The limit is met, but the release meets it too, and the last viewer is back no sooner. So the collapse of 44 s needed a machine that stayed short of time. What the changes gain here is about a fifth fewer seconds lost.
In seven of the twelve later violations, a viewer said "behind" late, in two it said so for too long, and in three it named a parent that had not sent most of its last second. They were not traced.

## The console's counts

Counts that are lost on their way made the console show 32 for 38. Comparing them with the tree's size was rejected on paper, because that includes keepers and counts a moving branch twice.
The origin compares with its own last fifteen seconds instead, and shows the difference as unheard. The schedule that showed the fault on seed 3 shows it on none of 200.
This misses people who are lost while more are joining: with 80 viewers on narrow lines, a few seeds in a hundred had a count that was too low by two before it, and that was not measured again.
