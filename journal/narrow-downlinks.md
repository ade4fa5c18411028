# Uploads that are wider than any neighbour's downlink

The problem: in `narrow` every downlink is 4 or 2.6 Mbps. A burst is timed through the partner's downlink, so no relay found
more than one slot, and 500 of 800 viewers were queued beside unused upload. All figures are simulated.

## Finding the upload

| Option | Watching at the peak | Wrongly queued |
| --- | --- | --- |
| One partner times a burst | 520 | 500 |
| Deal the burst to all neighbours and add up their timings ("Try adding up the timings of all neighbours") | 660 to 750 | 330 to 410 |
| **Deal the burst, and take the least queueing delay that any neighbour saw at its end** | 799 | 0 |

The sum failed because the slowest neighbour's span decided it. The least delay can only be too high, since each downlink adds
to the uplink's queue and never takes from it, so the figure errs low. One neighbour gets only the last probe, to keep its downlink empty.

A test pauses the stream for 80 ms. So it runs only while room is short and all the relay's slots are in use, and not if the
first partner has timed someone twice as fast. Running it always changed nothing in `narrow`.

Taking a real child on trial was not built. A child that keeps its old parent takes the stream twice, which a 2.6 Mbps line cannot do.

The audit had the same fault: it took the parent's upload for what its downlink carries, and so failed honest children.
It now uses the fastest burst that the parent has timed.

## Using a line that is barely wide enough

With everyone admitted, those on 2.6 Mbps lost chunks. The stream needs 2.2.

| Change, each on top of the last | Chunks lost, of 98,000 | Lag p99 |
| --- | --- | --- |
| None | 1,024 to 1,254 | 5.1 to 5.6 s |
| Average the delivered rate, do not cut below the stream for a shallow queue, and return to the line's rate once the queue is empty | 195 (one seed) | 2.3 s |
| Allow for the queue before calling the parent stuck | 91 and 123 | 1.9 and 2.2 s |
| **A viewer whose own downlink is full stays with its parent, and tells the next one what rate to start at** | 0, 6 and 0 | 1.7 to 1.8 s |

The last cause showed in a trace. A late viewer tried another parent, which sent at six times the stream's rate into the full
line. That made it later, so it tried another.

## A line that is slower than the stream

Such a viewer cost nobody else a chunk, but it blamed each parent in turn, and was never told the cause once it had played.
The test had 242 ordinary viewers, and 60 with downlinks of 0.5 to 2.1 Mbps (seed 1).

| Design | Moves a minute watched | Overhead | Wrong parent named |
| --- | --- | --- | --- |
| Blame the parent | 6.1 | 44% | 29 |
| Blame the line after three senders with a backlog, and forget that at the first sender without one | 2.7 | 29% | 10 |
| The same, and forget it only after a second of keeping up | 2.5 | 27% | 1 |
| **The same, but only after 10 s, or when two senders at once get no more through** | 3.1 | 29% | 3 |

The second design forgot too soon, because a viewer that skips ahead is level with its parent for a moment. The third was wrong
in `households`, where three overloaded parents in a row are common: viewers with fast lines blamed them for about 120 seconds
in each run, and the runs lost 5 to 50 chunks after admission. The last blames no fast line there. On other seeds it names
a wrong parent up to four times. The parent takes the child's losses for its own, and sends it away.

## Real processes did far worse than the simulator

`narrow` met its limits in the simulator, and lost 0.4% on real processes. Its first 30 viewers alone showed why (22 s, seed 1
and then seeds 1 to 3).

| Design | Lost | Lag p99 |
| --- | --- | --- |
| As it was | 18% | 8.1 s |
| A child that is catching up says nothing about the parent's uplink | 0 | 3.1 to 5.0 s |
| **The same, and a first burst that arrives in groups is not believed** | 0 | 1.2 to 1.3 s |

Most of the origin's children were filling their own downlinks at once, so it cut its 60 Mbps to 2. And the lab hands over datagrams
in groups, as network cards and Wi-Fi do, which the simulator does not. Eight probes then seemed to take no time, and the next
round of 24 Mbps blocked the partner's downlink for a second. The first guess was that the probes caused the cut too. A trace showed the catching up.
