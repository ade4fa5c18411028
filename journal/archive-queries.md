# Queries over a million files

The problem: every page came from a list of all items in the peer's memory, and every search decoded the whole catalogue. A viewer had to download
and verify all entries for its first page, which at a million is over 300 MB and about a minute of processor time.

| Option | Outcome |
| --- | --- |
| Scan the logs for each page, and keep the best 50 | Not built. It reads 300 MB for each refresh of each open page, and cannot count distinct versions. |
| An index in a database file | Not built. It needs room within the pledge, a format, and repair after damage. |
| An index of plain structs | Not built. By arithmetic it is about 110 bytes a file. |
| Sorted blocks of 256 rows, each written as its differences from the last | Built. It is 27 bytes a file, and is made while the catalogue is read at the start. |

Each block has its least and greatest time, so a query for a moment skips nearly all of them. Blocks never change, so a query needs no lock.

## Keeping a page as right as a list

One keeper's page lacks what gossip has not brought it yet. Merging pages at the viewer would spoil offsets and counts. So the viewer searches as before,
but only beyond that keeper's catalogue, and sends what it finds along with each query. The keeper merges those few entries into a copy of the blocks that they touch.

## What each step gained

Seconds at a million files, on a machine under changing load.

| Step | Before | After |
| --- | --- | --- |
| Counting on all cores: a page by a pattern | 0.6 to 0.9 | 0.1 to 0.2 |
| Not waiting 1.2 s for an origin that has long been silent, once all keepers have answered: a viewer's first page | 1.44 | 0.36 to 0.42 |
| Waiting for it once in a command, and searching on all cores: `ls` of 20 s | 0.86 | 0.40 to 0.44 |
| Taking a long `ls` in pages | 39, in 1,213 MB | 100 to 122, in 48 MB |
| Fetching four pages ahead of the one that is verified | 100 to 122 | 29 |
| Waiting for a silent origin three times as long as a keeper took to answer, and not to search: `ls` of a part of a name, on 8 idle cores | 0.37 to 0.39 | 0.33 |

That last step matters when the keepers' search is slow. The old rule tripled it, which is the likely cause of one `ls` of 0.77 s on a busy machine.

Reading only an entry's own bytes, and not 64 kB around it, was the first guess for the slow pages. It changed nothing that could be seen.

## Many small files

`get` of 20,000 files made 347,000 calls of `openat`, because each step on a file walked down from the root of `--out`, one folder at a time.
Opening each folder once, and locking only names that could clash, took it from 4.1 to 4.4 s down to 1.0 to 2.0 s.
