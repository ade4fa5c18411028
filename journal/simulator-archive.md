# The archive's own code in the simulator

The problem: the simulator had no archive, so `eclipse` could not show what archiving costs the origin
in the rush, and random schedules never touched promise 3. The tree is a pure state machine. The
archive is goroutines that wait for calls over QUIC, and a run must depend on its seed alone.

## Options

| Option | Verdict |
| --- | --- |
| Pull each decision out into a pure machine, and model the rest | Not built. Much of what the archive decides is how long it waits and what it does after a failure. That would have been written twice |
| The real code and quic-go under `testing/synctest` | Not built. It fakes the clock, but not the order of goroutines, selects or maps |
| Generate a copy of the packages with other primitives | Not built. It is a twin in the repository, stale after every edit |
| **The real code on a cooperative scheduler, over a model of QUIC** | Built: 7c577e0 and bef0ec0 |

The price is a rule for the archive's code: it waits through `internal/archive/task`, which is the
standard library unless the context carries a scheduler. Converting touched 56 files. A parser
test keeps the rule, and a test that plays one run twice catches a decision that follows a map's order.

A waiting task is a predicate, and the scheduler asks all of a process's predicates again after
anything happens. That needs no channels, locks or contexts of our own. It took 8% of the processor
time of `archive.toml`. SHA-256 took 20% and checking signatures 13%.

## Datagrams, not flows

The plan was coarse flows for pieces. But `archive.toml` has only 2.2 GB of QUIC beside 13 GB of
stream, and `eclipse-stations` 9.8 GB beside 15 TB. So each datagram is played, and meets the same
queues as the slices. The sizes come from a capture of two real endpoints 90 ms apart. It held a
surprise: the search for the path's MTU costs each end 5.6 kB on a connection that lasts, which is
more than the handshake (3.9 kB one way and 1.6 kB the other).

## Against the lab

`archive.toml`, seed 1. The simulator ran at 862fac7, and the lab once at cf8a8fd, on one busy machine
and not overloaded. Nothing was fitted to the lab's figures.

| | Lab | Simulator |
| --- | --- | --- |
| Items archived | 271 of 271 | 270 of 270 |
| Fetched, failed | 240, 0 | 240, 0 |
| `chunk_archived_s` p99 | 0.29 s | 0.29 s |
| `control_peak`, with QUIC | 1.23 Mbps | 1.20 Mbps |
| `source_copies` | 1.08 | 1.08 |
| `least_copies_at_end` | 5 | 5 |
| Stations of 20 and 8 Mbps | 17.1 and 7.1 Mbps | 18.1 and 7.2 Mbps |
| Adding at the origin | 10.0 Mbps | 10.1 Mbps |

## What it found

| How | What was wrong | Mended at |
| --- | --- | --- |
| Random seed 114 | Keepers that all changed address asked only each other, at the old addresses, to test the new ones. A promised fetch failed 50 s later | 862fac7 |
| The test for that, on 26 of 40 seeds | The origin then passed them over for 21 s more, for failures at the old addresses | 1eea67d |
| The test of equal runs, on 5 of 30 seeds | An origin with an empty disk gave out an archive link with no keeper in it | 608f4b7 |
| The small `eclipse-stations`, on 1 of 10 seeds | An idle station waited for two pulls of 30 s from a keeper whose uplink had fallen to 0.5 Mbps | d7beb43 |
| Random seeds 2865, 3792 and 4506, of 10,000 | `get` gave up before gossip had brought the new address of the one holder that was up, or word of a holder that acked too late to be named in the entry | By asking on for 20 s |
| A random seed | The checker took a holder for up that had been wiped after its ack, but over 5 s before the claim | ec488c3 |

The second was hidden at first: the test passed on its one seed, and failed after an unrelated change
drew the dice anew. A test here is the same on every run, but any change to the product makes it
another run. So try a new one on many seeds.

## The model of the limiter fell behind

Seed 31047 of `random --backup` left seconds unarchived, 30 s after its last fault. The first guess was the takeover, and the second that two restarted keepers had only the small picture. Both were wrong.
A print of each call showed keepers that took 2 to 5 s to answer a few hundred bytes, so the origin's 6 s for a chunk ran out.

The program has sent short datagrams first since aa8b6a2c, for that very reason, and each connection has only one datagram in line. The model still had one line for all, with several from each connection.
2c681b5e makes it follow the program.

| | One line | As the program |
| --- | --- | --- |
| A short call beside an upload, at 100 kbps and a round trip of 90 ms | 959 ms | Under 135 ms |
| Seed 31047, items unarchived at the end | 26 of 69 | 1, and no violation |
| Seed 50226, the only one of 400 others with seconds left | Fails | Passes |

Seeds 50173 and 50289, which leave files unarchived, fail with both.

That commit was first taken back, because it changes the course of every run with keepers, and the tree was frozen for the large runs. With it, `starved` meets the open bug of an origin that takes one viewer too many.
A child there had a round trip of over a second, and so was given 8.6 s to make way, where the rules allow 6 s. A bound of 2 s on what `measureMove` adds cured that run. It is now back, with [another cure](bugs/slow-move-overbooks.md).

## Too few keepers

`eclipse-stations --scale 0.1` keeps the six stations whole, with 50 keepers. At the end 505 of 528 items
were archived, and the stations had sent everything. Keepers of 8 to 20 Mbps sit at the top of the tree,
and had to pass on 240 Mbps beside the stream: a piece took 10 to 30 s from one to the next. Their
records then said that 4 to 14 Mbps were spare. That figure is the mean of what the uplink allows,
which seems to overstate what arrives; it was not followed up. With 500 keepers every item was archived.

Giving half of the random seeds an archive raised the mean run from 0.6 to 1.9 s of processor, so only
every third has one.
