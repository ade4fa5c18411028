# The archive with as many shelves as 3 TB have

**The problem.** The largest real run had 141 GB. At 3 TB there are 47,000 shelves, and every keeper has the whole catalogue and a map of who holds what. Only a model had shown that gossip, repair and a fetch without the origin work at that count.

| Way to get the count on one machine | Disk | Why, or why not |
| --- | --- | --- |
| Full shelves | 16 TB | No such disk |
| A build whose shelves have one piece of 256 kB | 60 GB | It changes a constant that every program and format depends on |
| **A station that packs no small files** | A few GB | Chosen. One constant differs, and only the station uses it. It also gives 47,000 entries, the most that such an archive has. |

`tools/archivebench -keepers 100 -files 47000` does this. It counts copies by listing the keepers' folders, so it takes no program's word. [Figures](earlier-figures.md#as-many-shelves-as-3-tb-have) has the result.

## What it showed

- One station added only 9 to 14 shelves a second, on a machine that was heavily loaded. That would be 600 MB a second with full shelves, but here it meant 90 minutes, so the tool uses ten stations.
- With 32 threads each, the keepers spent a third of their time in Go's collector and scheduler. The run gives each program one.
- The origin and keepers together use 0.2 s of processor time for each new shelf, before any of its bytes. A profile of the keepers had no large part: signatures were 7%, and handshakes about as much.
- Repair began 9 minutes after the loss, as it should: a keeper that has been there for 40 minutes is waited for a quarter of that. It then made 24,600 copies in under 4 minutes.
- Losing ten of a hundred at one instant is beyond the promise, which covers two holders. With five copies placed at random, it destroys some shelf in about one run of seven. This run lost none.

## What small shelves leave untested

The time to move, hash, audit and scrub 15 TB; shelves of many pieces, and their halves; keepers that run out of room; and real disks and lines, since all was in memory and on loopback.
