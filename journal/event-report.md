# The event's report

## The problem

After the show the console said "Watching 0". Its totals began anew at each start of the origin, its charts held one hour, and the backup had none of the first origin's figures.

## The invariant

**The figures are a set of records that never change, and the report is a function of that set.** A record is a span of up to 5 s that one origin measured,
or the totals of one run of a server. Storing, sharing and recovering are then all the same operation: adding records to a set.

| Option | Why not |
| --- | --- |
| Running totals, handed over at a takeover | A crash hands nothing over, and after a split nobody knows what the two totals share. |
| A longer `/history` | Its shares are means over 10 s, so they cannot be added up. At about 200 bytes a second, the weeks before a show would take 17 MB a day. |
| Decisions, which the keepers hold too | They outlast both origins' disks. But every keeper would store 720 more records an hour, and the origins' beacons would carry them. |

None of those was built.

## Nothing is counted twice

- The origins share a clock, so two spans that overlap were measured while both acted. Adding them looks right for a clean split, but a viewer with no parent
  sends its counts to both origins. The span with the larger audience counts, and the time is marked as known in part.
- A server sends totals since its start, so the report takes the highest that either origin has seen for each run. An origin's outage costs these figures nothing.
- An origin that is cut off sees every server go. So a departure counts only if it was noted by the origin whose span counts for that second.

## Dating the losses

The census closes a second 5 s after it began. The recorder therefore holds each look back until the totals cover it, so that a span's people and its sums are of the same seconds.
The price is that an origin's last 5 s are never recorded. They are reported as unknown.

A run with 12 real viewers showed two faults. The peak was 14, because the console's queue is the longest of the last few seconds, and so counts those who have just got a place twice.
The recorder now shortens the queue to fit that second's own count. And a queue at the start was blamed on a server that died just after it, since causes were sought for 10 s beyond an incident. That is now 2 s.

## Sharing

The first design had each origin tell the other how many records it had of each run. A damaged line leaves a hole that such a count cannot express, and the list of runs outgrows a datagram.
Now each origin sends every record until the other's present process has confirmed it, newest first, and sends all again when that process changes.
That is at most 30 datagrams a second, and heals lost and damaged disks with no rule of its own.

## On what people watch

The summaries already count viewers by their kind of network, but that says nothing of phones, and includes keepers and relays. Servers could count their own browsers, but those are no fair sample.
So each viewer adds its kind of device to the count of people. That is three bytes for each tally of a leaf, at the end of the message. Simulated viewers name no device, and do not send them.

## Cost

`BenchmarkReportOfAFullBook` makes the report of 300,000 spans, which is 17 days on air, in 0.2 s on a busy machine. A show of four hours has under 3,000.
