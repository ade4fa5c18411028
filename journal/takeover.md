# When a backup origin takes over

The problem: there are two machines, so there is no majority. A backup that hears nothing cannot tell whether the first origin is dead,
or its own line is. A slow decision costs the audience its 8 s. A hasty one moves the whole tree for nothing.

## Deciding

All the options are one piece of code (0eb4339), chosen with `--tune TakeOverAfter=…,Witnesses=…`. With no witnesses it is a plain timeout.

- *Needless takeovers* are from `hiccups`: one simulated hour in which the first origin never fails. Every 30 s or so it freezes for up to 350 ms,
  one of its children vanishes, and the backup's line drops out for up to 3 s. Viewers' lines stall too. The count includes the hand-backs.
- *Recovery* is from `failover --scale 0.2`, seeds 1 to 5: the worst lag of any chunk. It is about 1.2 s with no fault.

| Silence | Witnesses | Takeovers in the hour | Chunks lost in it, of 348,000 | Worst lag at a real failure, s | Chunks lost there |
| --- | --- | --- | --- | --- | --- |
| 250 ms | none | 268 | 179 | 2.66 to 3.09 | 0 |
| 500 ms | none | 220 | 25 | 3.10 to 3.42 | 0 |
| 1 s | none | 177 | 3 | 3.42 to 4.11 | 1 |
| 2 s | none | 79 | 4 | 4.54 to 5.59 | 246 |
| 250 ms | 3 | 74 | 2 | 2.73 to 3.25 | 0 |
| 500 ms | 1 | 18 | 0 | 2.87 to 3.52 | 0 |
| **500 ms** | **3** | **0** | **0** | **2.87 to 3.52** | **0** |
| 1 s | 3 | 0 | 0 | 3.53 to 4.18 | 0 |

No timeout alone is both quick and quiet, because the backup's own outages look like a death however long it waits. Witnesses cost no time: they
speak after 250 ms, before the silence is up. One is not enough, since a viewer's own stall can fall together with the backup's.
At 250 ms the origin's own freezes get through. Each second of waiting adds about a second of lag, which full relays then take long to work off.

The witnesses write to the backup. The backup does not poll them, because most of the origin's children are behind NATs.
The answer to that same message tells each where the new root is.

## When a witness counts

The table's zero was one seed's luck: eight seeds gave six needless takeovers. In the one that was traced, a relay stalled, its children reported that,
and the backup's line dropped out 30 ms later. The reports were still counted half a second on.
A report shows that the backup's line worked when it came, and nothing about the time before or after.

| Rule | Needless takeovers in `hiccups` | Lag p99.9 in `failover`, seeds 1 to 8, s |
| --- | --- | --- |
| Any three reports since the last beacon, and a wait if the beacons stopped before the stream | 6 in 8 hours | 2.76 to 3.11 |
| **Three reports after the 500 ms are up, and at least 225 ms after the first** (61ee492) | 0 in 24 hours | 2.81 to 3.10 |

It costs next to nothing, because witnesses repeat themselves every 100 ms, and it replaces the rule about the beacons.

## A takeover on saturated cores

Real `failover` lost 11% and 43% on 32 cores, and nothing on 72. The guess was that a takeover does something costly in each viewer. It does not.
With 140 viewers, `perf` showed a viewer's time rising from 15.5 to 19.6 millicores over the 15 s after one, in about the same proportion in every large function.
And 200 viewers on 4 cores, under `perf`, lost 52% to the rush with no takeover at all, and 55% with one.

What is needless comes once the cores are full. Everybody is then late, and asks about four peers a second for a better place. Nine answers in ten say
"I have nothing newer", and the handshakes take a fifth of the processor time. Two pauses in that search were tried, on a 100 s `failover` with 4 cores:

| Pause, after four refusals in a row | Lost by 185 viewers, seeds 1 and 2 | By 210 | By 250, seed 1 | Refusals with 210 | `random --lines`, 400 seeds: lost after admission |
| --- | --- | --- | --- | --- | --- |
| **None** | 0, 13% | 21%, 41% | 74% | 38,000 and 51,000 | 4,655 |
| 1 to 2 s, if all four had nothing newer (8e0d695) | | 33%, 30% | 63% | 16,000 and 22,000 | 4,828 |
| 3 to 6 s, after any four (73c9567) | 1.4%, 0 | 14%, 12% | | 6,000 and 6,500 | Not run |

Neither was kept. The short pause gains nothing. The long one lowers the loss, but the tree still does not catch up: half the chunks come over 5 s late.
It would also hold back a viewer that has a better place to find. A real viewer has its cores to itself, and the handshakes cost it 4 millicores.

## A planned move into a later run

On real programs, a freeze of 1.7 s beside a small backup cost one viewer of twelve a second, in three runs of four. The simulator showed that in none of 20 runs with the same settings.
The record showed a viewer that had most of a chunk from the backup, and went on with the next one from the first origin.

A request for a place had one time in it, with two meanings. An orphan gave the start of its open chunk. A viewer that was only asked to move gave the time of its newest slice, so that the new parent could tell whether it was ahead.
A parent in a later epoch took both for the start of the chunk, and rounded to the nearest. In the simulator the two readings led to the same slice, probably because the parent still had the earlier epoch.

With two origins, a request now always has the start of the open chunk too, in a field that was unused beside a head. The same case then lost nothing in twelve runs.
A print showed that the old reading would have chosen another slice in nine of them. The two that were read had their newest slice 0.8 s into the chunk. The commit that made such moves common was not looked for.

## Other choices

- **One relay under both roles.** A fresh node at each change would have been simpler. But an origin that is outranked for nothing would drop
  all its children, and the backup may have a third of its slots. It now keeps feeding them from under the backup.
- **The backup stands by as a leaf.** As a relay it would add a few slots, and have none free when they count.
- **The archive still knows the origin by the broadcast's key.** The origin that stands by refuses calls, so clients meet one origin as before.
  Separate identities would have needed a certificate and a change in every keeper.
- **The backup signs the last six chunks again,** for the archive alone. The first origin needs about 1.5 s to archive a chunk, and may take its spool with it.

## What went wrong first

| Found by | Fault | Cure |
| --- | --- | --- |
| The export, with ffmpeg | The first origin closed a chunk short when its encoder left. The backup's next chunk referred to pictures that were cut. | A short chunk is held for 2 s if the backup has a source. |
| Random schedules | An origin woke from a freeze, took over, and dated its backlog as live. Viewers went back by up to 5 s. | The buffer dates a backlog from the freeze. |
| Random schedules | An origin restarted alone on a wrong clock and outranked the other. Viewers were sent 4 s that they had. | A time that fits no chunk means "start at live", and a viewer gives up a chunk that may be a repeat. |
| A backup that is cut off alone | It reported its own stall to its own address in the link, and took over. | An origin is no witness. |
| A hand-back under load | It began at the very end of a chunk, so the new origin's children lost that chunk's last slices. | It waits 300 ms. |
| The independent check, with a second takeover 3 s after the first | The origin that had stood down still fed everybody, so no viewer was next to the dead one. The takeover took 4 s, and a second was lost. | Its own children count as witnesses. |
| The same run | Viewers were then 3 s late, and the next takeover went on from what had been signed. They lost those 3 s. | Beacons say what all the children lack. |
| The same check, with a stop 0.1 s after a chunk | The origin ended before that chunk's last slices had left, and every viewer lost it. | The backup signs that chunk again. |
| The same check, on a network with no delay | The origin's orphans adopted each other before they had testified, so one witness was left and the takeover took 2 s. The lag passed 3 s in 3 of 8 runs. | They stay witnesses. It passed 3 s in none of 20. |
| `eclipse-failover` | Among 500 keepers, gossip left the backup's catalogue 26 chunks behind. Its console gave that count as final for 4.5 s after the takeover. | It reads new entries from the acting origin every 3 s, and says "at least" after a takeover until a keeper has answered. |
| Reading the code | An origin that stood by signed the files of `add --data`, so the other could call a list complete without them. | It refuses them. |
| An hour of `wild` with a backup | A joiner kept asking the origin that stood by, which named only an entry peer that did not answer. It waited 172 s, and the run lost 162 chunks (328 at a later commit). | A second referral by the same origin sends it to the other. The run at bd4fb07, which has other changes too, lost none. |
