# The origin that serves the audience acts

The higher epoch used to decide everything. A restarted origin always has the higher one, so it displaced a healthy show.
An origin that stood by fed nobody new, however large its upload.

## The design

Epochs still order what viewers play. What changed is who takes a new one (`internal/tree/service.go`).

- **Holding on.** An origin with children that is shown a higher epoch first hears that run's beacon. If the rival has no steady source, no audience,
  or began without a word from this one and has the smaller audience, this one moves above it. Its chunks keep their places, so viewers see nothing.
  Having the rival stand down alone would not do: a viewer that has seen an epoch never goes back to a lower one.
- **Who is reached.** Each beacon counts the peers that its sender has heard lately. The origin that stands by takes over if viewers reach it and not the other.
  Before a hand-back, the viewers at the top call both origins, so the show does not return to one that they cannot reach.
- **Relaying.** The stronger origin relays while it stands by, and the acting one always gives it a slot. The weaker one lends its slots when a viewer in need asks.
- **Relief.** If the acting origin has more children than it can carry, the stronger one takes the show back at once, and signs the last three chunks again.

## What each part gains

Chunks lost after admission in the simulator, summed over 12 seeds. The first origin has 40 Mbps, the backup 8 Mbps, and 12 viewers relay nothing.

| Fault of the first origin | Relaying alone | Relief, going back 2 chunks | 3 chunks | 4 chunks |
| --- | --- | --- | --- | --- |
| Frozen for 1.7 s | 0 | 1 | 0 | 0 |
| Cut off for 1.7 s | 2 | 0 | 0 | 0 |
| Frozen for 3 s | 265 | 67 | 28 | 28 |
| Cut off for 3 s | 50 | 7 | 12 | 12 |

Before either, the faults of 1.7 s cost 325 and 291 chunks in four seeds. With no backup, a cut of 3 s costs nothing, so that case is still worse with one.
The first origin is nearly full there, and must also feed the backup and send three chunks again, so the last viewers find no place in time.
With 16 such viewers and 7 small relays, faults of 1.7 s still cost a viewer or two some chunks in 3 of 24 runs. Having the backup shed the children that it
cannot carry gained nothing, and nor did having it relay for 10 s after it stood down.

## Wrong turns

- Relaying gained nothing at first. The first origin had children and no parent, so it showed no room, and the crowded backup refused it.
- With relaying, an origin that reached only the backup kept the show, because viewers played through the backup. Keepers and newcomers could
  not reach it. So viewers also call both origins while the acting one has no child but the other.
- While an origin waited for its rival's beacon, a viewer's proof of that rival made its slicer jump past it, with a gap. Such questions now wait too.
- Children that had not been heard since a cut counted as an audience. The first origin then took the show back, and the backup held on against it.
