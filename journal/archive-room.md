# Making room for new items, and not waiting for dead keepers

All figures are from the simulator, unless they say otherwise.

## Fourth copies filled the keepers

In random schedule 49, six of ten keepers retire. Repair and hand-over put a fourth copy of everything on the four that were left,
and then nothing new fitted: 196 of 801 items were archived. Now the end of each pledge is kept for a shelf's first three copies,
and further copies are deleted while fewer than three hosts have more room than that. 652 items are archived, each on at least three hosts.

- **Keeping the night's cover out of that room too** failed the ninety-day model: the worst hour fell to 92%. Cover may now use it while four hosts have room.
- **The room is small on purpose.** An eighth of each pledge would have cost every archive over 87% full its fifth copies. This was not built.
  The price is that a pledge under about 340 MB never frees enough for a shelf of 64 MiB.
- **Three holders exposed a slow fetch.** At 1% loss a piece takes over 1.5 s, so each holder was asked for one at a time. The schedule's 69 MB file took
  206 s from four holders, and was unfinished after 318 s from three. The window now grows to three while that does not slow each piece, and the file takes 127 s.
  `hot-file`'s p99 was 45.2 s before that change, and 45.8 to 47.3 s in three runs after it.

## Dead keepers delayed `add`

On real processes, with three keepers killed and three just started, adding one small file took 17 to 34 s (five runs).

| Change | Seconds |
| --- | --- |
| The reachability test, the first sync and the upload ask the next peer after a short wait | 6 or 11 |
| A keeper must answer a call, since an old connection to a dead one takes 10 s to fail | 6 or 11 |
| The upload also renews its candidates while it waits | 6.1 in all eight runs |

## A named file with the origin off

A search waits 1.2 s for the origin, which may know a newer version. Skipping that wait, as the first release did, can give an old version.
A search among few keepers now ends after 0.3 s if all of them answer: 0.35 s in place of 1.25 s on loopback, against 0.09 s for the first release.
It gives an older version than before only if the origin answers over three times more slowly than the keepers, and those keepers also know of
no holder of the newer version. The answer then says what it is complete for, as it does when the origin is off.
