# Files move as fast as the hash and the disk allow, on stock QUIC

The problem: on loopback `add` and `get` of a large file were 1.2 to 7 times slower than rsync, in single runs on a very busy machine. A keeper also peaked at 43 MB while it moved files over a home line, where a peer may have 30.

All speeds are from `tools/archivebench`, on a quiet virtual machine with 32 AMD EPYC cores and one disk, unless they say otherwise.

## What the profile showed

It was flat. Of 68 processor seconds for adding and fetching 1 GB, quic-go's connection loops took 34%, SHA-256 11%, sending 11%, the scheduler 7% and writing files 4%. The limiter that puts live traffic first did not show. So no single cost could be removed, and the question was which step runs on one core, or waits.

## Steps

| Change | Why | Effect |
| --- | --- | --- |
| A client receives whole trains, through the peers' own socket code (fde89fa) | quic-go asks for no `UDP_GRO`, so the kernel cut each train into datagrams, and one goroutine read them 8 at a time. | The kernel delivers 468,000 times for 4 GB, not 1,110,000. `get` takes 1.2 s a GB, not 2. |
| A station computes its two hashes side by side (fde89fa) | Each runs at 1.3 GB a second, and neither can be split. | Not measured apart. |
| Keepers pass pieces 32 KiB at a time | Whole pieces were 6.2 of a busy keeper's 12.9 MB of live heap. | Peak 67 MB to 47 MB unshaped. But see the next row. |
| At most 8 cores, and a heap whose room follows the rate of collections (1416c66) | The smaller heap was collected 30 times a second. Each collection emptied the pools and woke 32 threads. | Keepers' processor time for adding 1.5 GB: 78 s, 54 s on 8 cores, 56 s with `GOGC=200`. |
| A keeper serves a shelf while it syncs it | Pulls of the last pieces waited for the sync, each in one of 16 slots. | Not measured apart. |
| A heap over 5 MiB gets 25% of room, not 50% (16eaefa) | The rest of the peak is garbage. | See "Memory". |

Passing strides needs a rule, since bytes reach the file before their hash is known. One sender at a time writes so, and the piece counts only if the hash matches. A second sender is heard out in memory, verified, and overtakes the first, whose further bytes are dropped. A held piece is still hashed before any of it is sent, so it is read twice.

## Result

60d05fb and 3396733 in turn, three times each. Seconds; rsync ran all six times.

| | Before | After | rsync |
| --- | --- | --- | --- |
| Get 10 GB | 19.9, 20.0, 21.1 | 8.8, 8.9, 9.2 | 9.8 to 10.9 |
| Add 10 GB, three synced copies | 41.1, 44.6, 45.5 | 38.9, 39.2, 40.1 | 38.9 to 54.7; one copy 14.3 to 15.5 |
| Get 20,000 small files | 2.4, 2.4, 2.5 | 2.7, 2.9, 2.9 | 2.0 to 2.3 |
| Add 20,000 small files | 1.7, 1.8, 1.9 | 1.6, 1.7, 1.8 | 14.4 to 22.0 for one copy |

`get` now runs near the speed of the file's one SHA-256. `add` waits for the one disk under all three keepers, which takes about 0.75 GB a second: 3 GB, which fit its cache, are added at 2.1 s a GB. umbra still uses far more processor time than rsync: 156 s against 30 s to fetch 10 GB, and 480 s against 60 s for three copies.

Fetching small files became 0.4 s slower, and the cause was not found. On a busy machine 8 cores and 32 gave the same time, and letting only 1, 2 or 4 tasks create files at once gained nothing. Most of the client's time is in creating and renaming files in one folder.

## Tried and left

One run each, adding 3 GB, where the product took 6.4 s. These were settings in a copy of the code, and are not committed.

| Trial | Add | Verdict |
| --- | --- | --- |
| Strides of 64 and 128 KiB | 6.6 s, 6.7 s | No gain, and more memory. Before the heap was paced, 256 KiB had seemed to gain 20%, only because a larger heap is collected less often. |
| `sync_file_range` every 8 MiB, with strides of 32 and 64 KiB | 6.5 s, 5.8 s | Within the noise, and Linux only. |
| That, with twice the slots and pushes, and 4 connections to a peer | 6.1 s | No gain. |
| 4 shelves at once, not 12 | 6.7 s | No gain. |
| 6 cores, not 8 | 8.4 s | Slower. |

With 1.5 GB, one connection to a peer in place of three made `get` take 3.0 s, not 1.7. Pieces over TCP would cost far less processor time, as rsync shows. That was [built later](archive-tcp.md).

A wrong reading: the first run on a fresh virtual machine is up to three times slower, whatever the code. One such run made the old `get` look three times slower than the new, where it is 2.3. The final runs came after memory and disk had been written once.

## Memory

The largest keeper's resident memory in the lab, on a busy machine. 16 MB of it is the program's own pages, which all its processes share.

| | `archive.toml` | 20 keepers and one 200 MB file |
| --- | --- | --- |
| Whole pieces | 43 MB | 36.8 MB |
| Strides | 32.9 MB | 28.6 to 32.8 MB, four runs |
| And 25% of room for a large heap | 31.0 MB | 27.1 to 29.6 MB, five runs |

The last step cost the peers about 5% more processor time in four runs side by side. In `archive.toml`, run at different times and loads, it was 20% more.

`archive.toml` still misses 30 MB. What is left of the peak is mostly quic-go's send queues: while the limiter holds a connection back, up to nine buffers of 20 kB wait, whatever they hold. That was 2 to 3 MB in the largest keepers. Turning segmentation off would make them small, at a system call for each datagram; it was not tried.

One run had every peer 2.8 MB larger. The pages had begun to use `text/template`, whose calls by name make the linker keep every method of every type. They no longer do.

## How often a file leaves its source

`source_copies` read 0.86, because stream chunks, which cost the source nothing, were counted as added. For files alone it is 1.05 for one 200 MB file, and 1.08 to 1.09 in `archive.toml`. There the stations had 1.08: about 4.5% is headers, and about 2% is setting up 300 connections, each with a search for the path's largest datagram. 4 pieces of 657 left twice. The origin's own files had 1.14, which includes its archive control traffic of those 30 s.

## Long paths that lose packets

In `random` seed 205 a station adds about 10 MB over paths of 60 to 300 ms that lose 2%, while keepers retire. It has 78 s, and usually needs 40 to 60. Each row is that schedule on eight seeds of the network.

| Change | Runs that left the file unarchived | Mean time to send it, with 80 s for a run that did not |
| --- | --- | --- |
| None | 1 | 56 s |
| A keeper's window grows to 10 pieces, not 6 | 4 | 57 s |
| A keeper counts as slow from twice the time | 2 | 56 s |
| The station also sends what a keeper needs 2 s to pass on | 3 | 56 s |
| The same from 4 s | 2 | 58 s |
| **A keeper's first window is 3 pieces, not 2** | 1 | 53 s |

The last was kept. Its gain is within chance, and the run that fails is now another than the test's own. The bug stays open. The likely limit is each QUIC connection's window under random loss, which none of these changes touches.
