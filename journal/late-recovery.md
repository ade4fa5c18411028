# Recovery when the whole tree is late

The problem: at 09c4f6f, six of the first 10,000 random schedules took over 15 s to recover. They are saved in `scenarios/recovery/`.

Printing every node once a second showed five causes.

| Seen | Cause | Change |
| --- | --- | --- |
| Free slots everywhere, and orphans refused for 10 s | After a fault near the root everyone is about 5 s late, and a relay over 4 s late took no children | The limit is 6 s, which still lets a child play in time |
| A relay with one child too many stayed 4.5 s behind for 30 s | It asks a child to move only if it knows a place, and a late branch lists no places | It also names free slots at the child's siblings |
| Joiners with a parent never played | A joiner over 2.5 s late skipped to each new chunk before the last was whole | It skips only if that gains 1.5 s |
| A child was sent less than the stream for 7 s after a throttle had ended | Its rate limit grew by 10% for each report | The growth speeds up |
| Relays kept a figure measured during a throttle, or an honest child counted as a leaf for ever | Relays never measured, and a failed audit was never repeated | A relay measures again while its figure is under 70% of its best. An audit waits while the parent is busy, and a failed one is repeated. |

All figures are simulated, without the archive. The variants are in the commit "Try variants of recovery behind switches".

| Variant | Seeds | Over 8 s | Over 12 s | Over 15 s | Chunks lost |
| --- | --- | --- | --- | --- | --- |
| 09c4f6f | 8,000 | 41 | 9 | 3 | 74,762 |
| Late relays take children | 8,000 | 23 | 1 | 0 | 67,168 |
| And siblings' slots are named | 8,000 | 18 | 1 | 0 | 66,027 |
| The same | 12,000 | 30 | 1 | 0 | 96,873 |
| And a joiner never skips early | 12,000 | 31 | 2 | 2 | 96,475 |
| Or it skips only for a gain | 12,000 | 24 | 0 | 0 | 97,210 |
| Never skips early, and faster growth | 12,000 | 21 | 2 | 2 | 90,236 |
| Skips for a gain, audits repeated, growth as before | 20,000 | 42 | 6 | 4 | 166,370 |
| **All five changes** | 20,000 | 44 | 4 | 3 | 158,605 |

An earlier trial on 150 seeds had found no gain from late relays ([random-faults.md](random-faults.md)). It was too small to see one.
Shedding children while room is short and accepting any displaced peer changed nothing beyond the noise. Skipping to slices up to 6.3 s old lost 2% fewer chunks, and was taken later, because a relay may offer slices that are 6 s old.

The rate of late recoveries fell from about 6 to about 1.5 in 10,000, and not to zero. In those that were read, the origin has two
slots and a relay with one slot has come to carry most of the crowd.

The same runs showed a wrong `behind`. An answer that waited 2 s at a paused origin replaced a good clock with one that was 2 s ahead.
A viewer now keeps the earlier figure if the new answer allows it.
