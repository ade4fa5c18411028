# A list says what it is complete for

The problem: 09c4f6f [inferred](archive-doubt.md) that a catalogue was whole, from who had restarted, who had fallen silent and for how long. Every doubt had to end some time, after one minute to 36 hours, and then a short list passed for whole with exit 0 and no word. Five rows of "Known breaches" came from that: three about lists, one about old versions of a name, and one about revocation.

## The options

| Option | Outcome |
| --- | --- |
| Keep inferring, with more rules | Not built. A partition can outlast any wait. |
| One checkpoint over the whole catalogue, the newest wins | Not built. An origin on an old disk would sign a newer checkpoint for a shorter catalogue. |
| Checkpoints as entries of a log | Not built. One every 3 s is about 3.5 MB a day on every keeper for good, and each needs a disk write at the origin. |
| One replaceable checkpoint for each run, gossiped from memory | Built. It is 121 bytes with two logs. |

## Decisions within it

- **A checkpoint names archived entries, not signed ones.** An entry can be signed and reach no keeper. If a checkpoint named it, every list would be known to be short for as long as the origin stayed off.
- **Spans are not joined across a restart.** The origin cannot tell its own disk from a copy, so another run may lie between.
- **A lost disk is signed too.** An origin that has a key and no catalogue knows that it has forgotten something. A list made only of such runs still exits with 1. The 36-hour limit on that is gone, so only an earlier keeper or the operator ends it.
- **A search keeps to the checkpoints of its first round.** During a show each round brings newer ones, and the search might never end.
- **Timers remain only to choose whom to ask.** Asking 1,000 keepers for every page of every viewer would cost too much. So a client asks only the link's keepers once gossip has been quiet for 15 ticks. That changes how much is found, never what is claimed.

## Revocation

A revoked station and an honest one look the same to an origin that has lost its disk, so it must refuse both.

The first idea was to honour a grant while the catalogue holds the run in which it was issued. That fails when the keepers in reach know that run but were off at the revocation. It also needs a new form of grant, and `authorise` works with the origin stopped. Instead the origin waits until it has read all but two of the hosts that could have been told, and `authorise` leaves a record on the origin's disk, so a new station file works at once. Station files did not change.

An origin restored from a backup is still not covered. Treating every restart as a lost disk would lock stations out whenever three keepers left during a restart.

## What it costs

One run of each build on real processes: an origin, 8 keepers and one file, on the loopback of a busy machine. Seconds, with the exit status.

| Case | 09c4f6f | Checkpoints |
| --- | --- | --- |
| `ls`, origin up | 0.05, exit 0 | 0.04, exit 0 |
| `ls`, origin just restarted | 0.08, exit 0 | 0.08, exit 0 |
| `ls`, origin just killed | 1.24, exit 0 | 1.25, exit 0 |
| `get` by name, origin just killed | 0.06, exit 0 | 1.26, exit 0 |
| `ls`, three keepers killed as well | 69, exit 1 | 39, exit 0, as of the last checkpoint |

`get` by name is slower with the origin off because it now waits 1.2 s for the origin, which alone is sure to have a version added a moment ago.

"No such item" at first gave only the end of the last span. The independent check found that false for an item archived between two spans, so it now names them.

The run above showed another wrong guess: that keepers' visits to the origin would fetch checkpoints often enough. Eight keepers that had started together made no visit for 8 s. The origin now also sends its checkpoint with its own round of gossip.

## Part of a log without its keepers

Random schedule 7110 was the one of 10,000 in which a search missed an item whose holder was up. The origin had lost its disk, and met only
empty keepers. An earlier keeper then repaired a chunk to one of them, and so sent it 4 of the old log's 7 entries, but no roster.
That log counted as history, every known keeper answered, and the search ended 8 s before gossip joined the two groups.
The origin's recovery of revocations rests on the same evidence.

The first guesses were clock skew and slow gossip. Both came from the violation's time, which was the end of a download 49 s after the search.

| Option | Result |
| --- | --- |
| Count no log as history without a checkpoint | Not built. Logs of the first release have none. |
| The receiver gossips with the sender first | Not built. It fails if the sender cannot be called. |
| The sender adds its roster when the receiver takes nothing without it | Built. It costs at most two more round trips and one more page, only in that case. Schedule 7110 then fetches the item at 23 s. |

## An entry that only the two origins had

Once, under load, both origins lost their disks, and every later `ls` and `get` exited with 1 because "the origin signed entries that no peer in reach has".
No log of that run was kept. The cause below was found by reading, and gives the same message in a test.

The rule that a checkpoint names only archived entries held for a run's own logs. For all other logs, one of two origins named whatever its catalogue had,
and that includes an entry which its partner had signed a moment ago and no keeper had yet. A keeper takes a checkpoint from the origin at once, but waits up to 45 s for other keepers to bring the entries.
If both disks go within that time, the checkpoint stays and the entry is gone for good.

| Option | Outcome |
| --- | --- |
| Let `vouch` strike missing entries from the checkpoints | Not built. It needs the operator, and a wrong word would make mirrors delete files whose keepers are only off. |
| Keepers take no checkpoint without its entries | Not built. A keeper that is behind could then no longer say so. |
| Name only what other checkpoints name | Not built alone. A run can archive a file and die before its checkpoint leaves, so a span would pass over that file. |
| The same, and put the rest on three hosts before the span grows | Built. While both origins run and no run has left such a rest, it makes no call. |

If an archived entry is really lost, with the disks of all its holders and of the origins, lists still exit with 1, which is true. `get` still writes the files that it finds.

**Tests.** TestAnEntryThatDiesWithBothOriginsDisksLeavesTheArchiveFetchable and TestASpanGrowsOnceKeepersHaveWhatAnEndedRunLeftUnsent.
