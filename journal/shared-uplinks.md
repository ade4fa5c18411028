# Several viewers behind one uplink

The problem: each of them measures the whole uplink, so the origin counts it several times and admits more than the
crowd can feed. With `shortage`'s phones ten to a host, those already watching lost thousands of chunks, against promise 4.

All figures are simulated: four seeds of that scenario's first 125 s, and the 300 random schedules.

| Option | Lost after admission | Lag p99 | Random schedules that recover too slowly |
| --- | --- | --- | --- |
| Believe every measurement | 1,615 to 4,166 | 6.6 s | 0 |
| A host's later joiners vouch only for slots in use | 0 | 2.4 s | 3 |
| The same, but they may still splice in on their own figure | 30 to 330 | 5.0 s | 3 |
| That, for a host's fifth joiner onwards only | 285 to 1,573 | 6.1 s | 2 |
| **The second, with "later" judged by the port** | 0 | 2.4 s | 1, for another reason (below) |

The slow schedules were restarts: a wiped viewer passed for its own housemate, and with enough of them nobody vouched for
anything. A restart keeps its port. Telling ports apart needed an entry for each host, so the origin's count-min sketch became a table
of fixed size that forgets. The sketch would also have taken 3% of 200,000 single hosts for shared ones, by arithmetic.

Doubting peers on wide uplinks too took join p50 from 1.7 to 3.4 s with 400 viewers on four gigabit hosts, so those are believed.
Healing cut capacities more slowly, with no help from the origin, changed little (1,415 lost against 1,545).

It is not cured. With three viewers behind every uplink in `totality`, loss after admission fell from 170 to 2,800 chunks
to about 170, of 160,000. Behind a carrier's NAT the rule undercounts, which shows only when room is short.

## One relay for each line

The later viewers still took children, so the line was overloaded, and what they fed was counted on top of the first viewer's slots.
A burst between two of them also measured the LAN. The table is for variants of `scenarios/households.toml` and `hard-nat.toml`,
simulated on seed 1. "Threes" is `households` with three viewers on every line. "Carrier" is `households` with 30 separate lines at each address.
"Rush" has room for all of its 800 viewers, with 40 separate lines at each address, and "jitter" adds 10 ms of that.

| Option | Threes: lost after admission, lag p99 | Carrier: peak viewers | Rush: join p50 | With jitter |
| --- | --- | --- | --- | --- |
| Later viewers report only slots in use (above) | 488, 6.4 s | 551 | 1.5 s | 1.8 s |
| Only an address's first viewer relays | 0, 1.6 s | not run | 109 s | not run |
| Later viewers add children on trial when room is short | 0, 2.2 s | 539 | 12 s | not run |
| Trials start within 4 s if the line shows no delay, else within 60 s | 30, 2.9 s | 680 | not run | 12 s |
| The same, also before room is short | 13, 2.9 s | 654 | not run | 2.0 s |
| Within 300 s if the line shows delay, and only when room is short | 0, 2.6 s | not run | 1.8 s | 55 s |
| **Joiners name their line; its first viewer relays; slow trials for the others** | 0, 1.6 s | 746 | 0.8 s | 0.9 s |

Delay alone cannot decide. Jitter looks like a housemate's traffic, and a housemate that has no children yet looks like an
unused line. Trials that were quick enough for a carrier's NAT overloaded homes. The commit "Try letting viewers at one address
add children by trial" has that design. The router's hardware address answers the question directly, and needs no contact between the viewers.
Trials remain for a line whose first viewer has left, and for joiners that cannot name their line.

With ten viewers to a line, the loss after admission fell from between 3,000 and 4,600 chunks to 0. The price is the upload that
is left unused when a line's first viewer leaves, until a trial finds it. On one of three seeds that kept six viewers waiting beside free slots.
In `households`, seeds 1 to 3, the peak fell from 484 to 536 viewers to 469 to 511, and lag p99 from between 2.3 and 3.7 s to 1.5 s.

The simulator gives every line its name. The lab's hosts have no hardware addresses, so there all the shared lines at one address count
as one. The code that reads the router's address has not been run on macOS or Windows.

## The origin's way back from a throttle

The one slow schedule, and two found beside it, had throttled the origin. Its pauses between tries for more had doubled
to 8 s, and the steps back up took five more. Over the 372 of the first 5,000 seeds that throttle the origin:

| Option | Too slow | Over 10 s | Chunks lost |
| --- | --- | --- | --- |
| A subtree that is 4 s late may borrow a slot | 2 | 4 | 30,123 |
| Try for more after 750 ms while children are going short | 0 | 2 | 26,495 |
| **Both** | 0 | 0 | 26,360 |
