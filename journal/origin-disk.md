# The origin's disk

## The problem

Two faults were found by using the product.

- With the origin's disk full, signing stopped within a minute, while the origin said `live`. It wrote each block of 64
  chunk numbers to disk before it used them. Nothing was archived either, since each entry had to be synced to its own log first.
- Killed within 5 ms of a chunk's last byte, the origin never archived that chunk, though viewers had played it, and
  `chunks_lost` stayed 0. The spool was written after the last slice had gone out, and a start deleted any unfinished file.

A fix for the second must not bring back the first.

## Chunk numbers

Numbers already followed the clock, at a block for each second, so the record was needed for two things only.

| Its use | Now |
| --- | --- |
| A source of over 64 chunks a second could outrun the clock | A run begins at most one block a second, and drops the excess |
| It shows a restart that the clock was set back | It is still written, in the background |

The cost: a disk that took no writes is an old disk, so the one undecidable case in [numbers.md](numbers.md) now covers it.
Reserving a day ahead would close that. It was not built, as it puts quick restarts ahead of the clock, which is the hole that entry describes.

## The catalogue and the other files

An item is archived by three keepers' disks, and each start signs new logs, so nothing rests on the origin's own copy.

| Option | Why not, or why |
| --- | --- |
| A tail of unwritten entries in the catalogue | Not built. The spool, the roster, the checkpoints, two marks and each folder would need a special case too, and so would any file added later. |
| Return write errors and go on | Not built. It does nothing for a disk that hangs, and a log with a hole can never catch up. |
| **One write-behind layer under all of the origin's archive** | No caller changes. A sync still waits up to 0.5 s, so a healthy disk gets its writes in the same order as before. |

The origin's log and events may be files on the same disk, so they are queued too.

## The last chunk

`TestWhatWasPlayedIsArchivedAfterTheOriginIsKilled` kills real processes up to 2 ms after a chunk's last byte, or as soon
as a viewer has played it. Each row is one run of its first form, in which three keepers watched every kill.

| Design | Played and never archived, in 20 kills | In 5 kills that also delete the archive folder |
| --- | --- | --- |
| Before | 17 | Not measured |
| Write the chunk before its last slice goes out | 0 | 6 chunks |
| Fetch it from keepers' memory after the restart | 0 | 0 |
| **Both** | 0 | 0 |

The two middle rows are the final code with `Feed.Save` or `salvage` switched off. Keepers' memory looks sufficient there,
but it is no help if no keeper watches, or if they restart too. The test now has ten kills with no keeper for that reason.

A kill of the process loses nothing that the system has been handed, so the slice waits for the write and not for the sync.
`BenchmarkSave` gave these waits for 250 kB, in 500 rounds on a virtual disk with ext4 and 32 overloaded cores.

| The last slice waits for | p50 | p99 |
| --- | --- | --- |
| **The write** | 0.85 ms | 4.5 ms |
| The sync too | 2.0 ms | 9.4 ms |

At under a millisecond, writing a chunk's bytes as they arrive was not worth a second spool format. The wait is outside
the peer's lock, so the tree never shares it.

A file that was never finished is not counted in `chunks_lost`: after a kill, its last slice had not gone out. After a
power cut it may have, and then only the keepers' memory helps.
