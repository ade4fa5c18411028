# Smaller frames

The problem: umbra stored raw frames as they came. 3 TB took 16.5 TB of volunteers' disks, and about 70 hours of upload at each of six stations on 20 Mbps.
[The format](../docs/compression.md) is in the manual, and today's results are in [the figures](../docs/figures.md#compression).

## Where compression lives

| Option | Result |
| --- | --- |
| Keepers compress their own disks | It saves no upload, and every proof and repair would unpack. Not built. |
| Compress a whole file, and cut the result into shelves | Fewer shelves. But a range needs an index for the whole file, and one differing byte from a new library moves every later shelf. Not built. |
| Each shelf keeps the 64 MiB of the original that it had, and is packed alone | Chosen. Keepers did not change at all. A part that does not shrink is the same shelf as before, so random bytes grow by nothing. |

The catalogue gained one list, `Saved`. Its zero value means "as before", so code that makes an item by hand stays right, and a chunk's entry has the same bytes as it had.
One trap: a later format of an entry used to mean a later version of a name. With that rule, a correction that does not shrink would have lost to its packed predecessor. Versions 3 and 4 rank alike, under test.

The index is at a part's end, and a block that does not shrink has no marker. So the stored bytes equal the file's until the first block shrinks, and one reading serves both outcomes.
An index at the start would have needed the whole part in memory before its first piece could be hashed. The price is one more round trip for each packed shelf in `get`.

A piece is read again when it is sent. Packed blocks wait in memory up to 128 MiB, and beyond that are packed again, which is checked against the manifest like any piece.
A spool on disk was turned down: a station's disk is often full of frames.

## Adding again

A station used to find that keepers had a file by making the same shelf again. That fails once two releases pack differently: with a lost receipt, an upgraded station would have stored its whole archive a second time.
So a job reads its telescope's entries once. A batch with an entry's names, sizes and hashes, whose shelves three hosts have just read, is signed again with no upload. The origin still refuses one that would undo a correction.
The first version believed that entry's hashes, which only its own station had checked. After a faulty or stolen station had listed other bytes under a file's hash, an honest `add` said "archived", and nobody could get the file
(TestAddingAFileBelievesNoEntryThatOnlyClaimsIt). The station now proves the shelves first. It makes them again from the file, plain or packed, and reads the file back only if another release packed it. Always reading back would have cost a lost receipt a download of the whole archive.
The first version also read the entries with a whole search, which waits for every keeper that the rosters show. Just after three keepers had died, a new job sent nothing for 10 s
(TestNewKeepersTakeOverPromptlyFromDeadOnes). A job with no receipt now asks only the origin, which it needs anyway, and the keepers only if the origin is silent or may lack entries.
What remains: a file that was only partly sent before an upgrade starts again, and its old shelves are deleted as abandoned. A copy under another name, or in another batch, shares shelves only with a release that packs alike.

## The method

Per cent of each set that remains, from `tools/packbench` at f55a0fcb. The sets are those of the figures.

| | Solar disc | Stars, KStars | Stars, EXOTIC | Darks | Flats |
| --- | --- | --- | --- | --- | --- |
| fpack | 34.7 | 46.7 | 26.1 | 30.2 | 59.7 |
| Zstandard alone, in blocks | 58.8 | 43.2 | 30.7 | 39.5 | 90.0 |
| **As chosen** | **31.9** | **34.6** | **20.0** | **26.7** | **56.6** |
| Always predicted from the left | 33.7 | 36.7 | 22.1 | 28.4 | 58.0 |
| Without groups of runs | 34.8 | 34.7 | 20.0 | 26.6 | 57.3 |
| Without dropping constant low bits | 31.9 | 39.6 | 20.0 | 26.7 | 56.6 |
| Tokens through all of Zstandard, not only its Huffman code | 31.9 | 34.6 | 22.0 | 26.7 | 56.6 |
| Without the trial of the general method | 31.9 | 34.8 | 20.0 | 26.7 | 56.6 |

- Parting the bytes of each difference and giving them to Zstandard had left 34, 40, 23, 29 and 62% in an earlier trial. It spends at least a bit on each high byte, which tokens do not.
- The predictor is stored as four distances and four weights. So the decoder knows nothing of FITS, mosaics or colour, and a later station can choose better with no new format.
- The Huffman streams are wrapped as Zstandard frames, so a stranger needs one standard library and a page of arithmetic. The reference `zstd` program reads them.
- Subtracting the previous frame gained at most a point in that earlier trial, and would make a range need other blocks. Not built.
- No parameter was changed after the first run on these sets. No real SER file was tried: the tests draw theirs.

A wrong guess: the profile gave a tenth of the time to reading and writing 16-bit samples, so they were handled four at a time in one word. Packing 500 blocks took 1.95 and 1.81 s against 1.87 and 1.76 s, and it was taken out.
One busy core packs and proves about 70 MB a second, and unpacks about 180. So a gigabit line needs two cores, and on loopback only many cores keep up with the last release.

## Processor time on random bytes

A look at 2 kB of each block finds that it will not shrink, so random bytes cost what they did.
[The earlier profile](archive-tcp.md#the-limit) had left one large cost in `add`: a station that yields sent its copy by QUIC, to read the line's queue from QUIC's round trips.
But each piece also brings two calls that tell keepers to pull it, and those pass the same queue. Above 300 Mbps they are frequent enough, so pieces now go over TCP while the last quarter second was that fast and lost nothing.

Each row has three runs in turn, on 32 otherwise idle cores. Processor time is that of all processes.

| | dbc555d6 | With packing | With packing and TCP |
| --- | --- | --- | --- |
| `add` of 2 GB: processor seconds | 105 / 68 / 72 | 75 / 75 / 72 | |
| `add` of 1 GB, on a busier host: processor seconds | 66 / 43 / 46 | | 41 / 37 / 32 |
| The same: wall time | 9.0 / 4.9 / 5.3 | | 5.5 / 5.0 / 4.1 |
| A ping beside `add` on 500 Mbps with a queue of 300 ms: median, ms | 4 / 10 / 13 | | 1 / 1 / 1 |
| Its 99th percentile | 31 / 26 / 30 | | 26 / 25 / 13 |

The aim was three times rsync. `add` took 32 to 41 s against 6.9 s for three copies. `get` took 7.9 to 8.8 s against 3.0 and 3.7 s, and **that was wrongly taken to meet the aim.**
The children of rsync's daemon end after their clients, so `archivebench` counted those of rsync's `add` under its `get`. It now waits for them, and rsync's `get` takes about 1.7 s a GB.
No line with a policer, and no real feed, was tried above 300 Mbps.

## Where the time goes

These are processor seconds for 300 MB of random bytes at 32825817, from one run of `perf record -g -F 999 -e cpu-clock` around `archivebench` for each pair of columns. Each program had `GOMAXPROCS=4`.
The load was 40 to 90 on 32 cores, which probably inflates the scheduler's share most. The default `add` took that load for a queue, stayed near 140 Mbps, and so never left QUIC. With `--no-yield` it uses TCP from the start.
A later default `add` of 1 GB did get past 300 Mbps, and took 22.4 s against rsync's 7.3, or 3.1 times. Why the idle machine above took 32 to 41 s is not traced; its programs had eight cores each, and so more threads to spin.

| | `add` by QUIC: station | Three keepers | `add` by TCP: station | Three keepers | `get`: client | Keepers |
| --- | --- | --- | --- | --- | --- | --- |
| SHA-256 | 0.49 | 0.65 | 0.39 | 0.59 | 0.36 | 0.18 |
| AES-GCM | 0.16 | 0.79 | 0.09 | 0.42 | 0.08 | 0.08 |
| Files, nearly all in the kernel | 0.18 | 1.65 | 0.14 | 1.33 | 0.16 | 0.30 |
| TCP and TLS's records | 0.03 | 0.47 | 0.27 | 0.94 | 0.16 | 0.20 |
| QUIC and UDP | 2.68 | 7.62 | 0.27 | 0.65 | 0.15 | 0.15 |
| Go's scheduler | 0.93 | 3.03 | 0.19 | 0.38 | 0.09 | 0.19 |
| Collecting garbage | 0.09 | 1.14 | 0.01 | 0.20 | 0.02 | 0.09 |
| Packing: the look at each block, and its CRC | 0.07 | | 0.04 | | | |
| The rest | 0.75 | 0.87 | 0.33 | 0.51 | 0.08 | 0.13 |
| **Both columns** | **21.6** | | **6.7** | | **2.4** | |

The roofline is rsync's own time, which is mostly the same copying to sockets and files, plus the hashes and ciphers that it does without. One pass over 300 MB takes 0.18 s with SHA-256, and 0.075 s with AES-GCM.

| | rsync | What umbra must add | The least | Measured |
| --- | --- | --- | --- | --- |
| `add`, three copies | 2.0 | Five hashes and six passes of the cipher: 1.35 | 3.35, or 1.7 times rsync | 3.3 to 3.5 times by TCP, and 11 by QUIC |
| `get` | 0.52 | Three hashes and two passes of the cipher: 0.69 | 1.21, or 2.3 times rsync | 4.3 to 4.9 times |

The profile refutes the guesses with which it was begun. Packing costs under 1% on random bytes, and with `--no-yield` dbc555d6 takes the same time: 6.7 to 6.9 s for `add` against 6.3 to 7.1, and 2.4 to 2.6 s for `get` against 2.3 to 2.5, in three runs in turn.
No hash is made twice for nothing. The station hashes the file and its pieces, and each keeper its pieces. In `get` the keeper's hash finds rot, the client's first names a bad holder, and its second proves the file as it lies on the disk.

What stands between the roofline and the aim is the work for each packet and each call:

| Change | What it gains, or could | Outcome |
| --- | --- | --- |
| TCP below 300 Mbps | Up to two thirds of a default `add` | Not built. The station would need the line's queue from TCP's round trips, on each system. |
| One call for several pieces, where each now has a `Pull` by QUIC and a call by TCP | Part of the 1.5 s that QUIC and the scheduler take even by TCP; the aim needs 0.8 s | Not built. It changes the messages, and how an upload avoids a slow keeper. |
| A keeper keeps a shelf open while it serves a piece, and not for each 32 kB | 0.17 s, or 7% of `get` | Not built. A slow reader would hinder the shelf's deletion. |
| No QUIC trace after a client's handshake | 0.20 s by QUIC and 0.02 s by TCP | Not built. quic-go cannot end a trace. |
| The uploader asks whether a source is slow before it asks whether the line has room | That question fell from 0.040 to 0.017 s, or 0.3% of `add` | Kept. Eight random schedules with an archive give the same reports. |
| `get` changes one name at a time in a folder (335f9792) | See below | Reverted. |

`get` of 4,000 small files that shrink spends 87% of its time in the kernel, and 2.5% on unpacking. A fifth went on spinning for the folder's lock, so a mutex of umbra's own took its place, and the spinning was gone.
Six runs in turn against one archive showed that this gains only while ext4 is slow to make files, as it is after many deletions. Three then took 4.0 to 5.3 s of processor time in place of 6.0 to 7.5.
The other three took 2.9 to 3.3 s in place of 2.7 to 2.9, and 1.9 to 2.2 s of wall time in place of 1.7 to 1.8. The same build thus varies almost threefold with the disk's state, which is far more than the difference from dbc555d6 below.

## Frames on a line

Seconds for three runs in turn. The drawn disc is a SER file of 16-bit noise on a limb-darkened disc, of which 33% remains.

| | dbc555d6 | Now | `rsync -z`, one copy |
| --- | --- | --- | --- |
| 67 MB of the drawn disc on 20 Mbps, idle machine | 30.8 / 32.3 / 30.5 | 11.1 / 10.5 / 10.9 | 14.7 to 14.9 |
| 126 MB of the real disc on 20 Mbps, at a load of over 100 | 102 / 121 / its `get` failed | 35.8 / 30.8 / 27.0 | 39.1 / 34.7 / 33.7 |
| `add` of 2 GB of the drawn disc on loopback | 6.3 / 5.4 / 5.9 | 11.3 / 5.6 / 5.5 | |
| Its `get` | 4.9 / 2.2 / 2.1 | 2.4 / 2.3 / 2.3 | |
| `add` of 20,000 small files that shrink | 4.9 / 4.1 / 4.1 | 4.4 / 4.3 / 4.1 | |
| Their `get` | 8.7 / 8.0 / 10.9 | 10.8 / 8.4 / 12.3 | |

On loopback the station takes 34 to 42 s of processor time for those 2 GB in place of 24 to 26, and the keepers 18 to 21 in place of 50 to 54. The station's memory peaks at 400 MB in place of 70, most of it for packed blocks that wait.
The run of 11.3 s is not explained.

## Faults with files that shrink

`keepers/archive-faults` writes random bytes, so a copy wrote five random bits to each byte. It ran twice at 32825817, on seed 66 and at a load of over 100.
In both, every answer during the faults was right. In the first, `close` then refused because one station still owed a file, and so the last sync and `get` failed, though `get` lacked no archived item.
That run kept no logs. The second, which was made to print the reason, passed.

Six more runs followed, at a load of 60 to 115. No answer during the faults was wrong, and the last `get` never lacked an archived item.

| Seed | Commit | Result |
| --- | --- | --- |
| 1 and 2 | fc4f4c8c | Both pass. |
| 66, four times, to find the reason | eecf0129 with the fix of 891f928f | Two pass, and **two fail with the same refusal.** |

**Both refusals were true.** Each time the script had killed an `add` after 40 s with one file left, and then deleted that file, which was never archived.
This seed cuts the origin off from 38 to 50 s, and kills it from 63 to 75 s. In the run that logged its faults, the `add` began at 35 s, and two keepers went down at 51 and 54 s.
It archived one of its two files in the gap. The other probably waited for those keepers: the origin asks each holder that an entry names, and a dead one takes about 5 s to give up.
So the script expects a closing that the manual rules out, whenever an `add` takes over 40 s. It was left as it is, and this seed was not tried with random bytes.

A wrong guess found a real bug. The first idea was that the `add` had finished, and that the origin had missed its last word. Killing the origin at that moment gave the same refusal, and [no later `add` could end it](bugs/last-word-of-an-add-lost.md). That is mended.

Another script ran twice on eecf0129, with 37 files of 134 MB that are stored in 61 MB: drawn FITS and SER frames, and text.

1. dbc555d6 archives 33 files, the last of them in an `add` that is killed with about 40 of 112 MiB sent.
2. The origin and four keepers are killed, and start again as the new program. The second run also deletes the receipt.
3. Four new `add`s are killed in turn, with 4 to 49 of 104 MiB sent. A fifth finishes, and no file is stored under two sets of shelves.
4. Three bits are flipped in two copies of each shelf, 54 in all. Two of the three are in the last nine bytes, where a packed part has its index.
5. `close` succeeds. With the origin off, `get` gives all 37 files bit for bit, and `verify` exits with 0.
