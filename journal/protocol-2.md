# Protocol 2

**Problem.** Protocol 1 refused any message with a byte too many, so every new field broke the wire. Its datagrams of 1,350
bytes did not pass a tunnel with an MTU of 1,280. It compared 64 bits of a key. A queued viewer never heard of the end, keepers'
addresses came unsigned, the origin's lanes used the broadcast's key, and a contact had one address.

## Costs in bytes

UDP payloads over IPv4. Protocol 2's are measured by the encoder, and protocol 1's are added up from its layouts.

| | Protocol 1 | Protocol 2 |
| --- | --- | --- |
| Largest datagram | 1,350 | 1,200 |
| Header and tag of a fragment | 42 | 40 |
| A full fragment on the link, over its content | 5.4% | 5.9% |
| Full slice | 7,848 | 8,120 |
| Offer: open, with an introducer | 22, 28 | 34, 40 |
| Offer of a dual-stack relay: open, largest | | 56, 80 |
| Question to the origin, padded to the largest answer | 400 | 600 |
| Answer with three offers | 211 | 266 |
| A hop in a heartbeat's path | 8 | 4 |
| Bulletin in a heartbeat, with three keepers | 27, unsigned | 114 |

The answers' budget rose from 8% to 9.25% of the origin's upload, to keep the same number of joins a second.

## Choices

Only the chosen designs were built. The others were judged by counting bytes.

- **Fields by position, with a length before each record.** That costs one byte a record. Tagged fields, as in Protocol Buffers,
  cost a byte or more a field, and an offer has nine. The price is that a field can never be removed.
- **An unknown sealed kind is delivered, and nothing acts on it.** Dropping it would make the lane count a loss and slow down.
- **The bulletin in an answer has no signature of its own.** The answer's covers it, which saves 66 bytes and a verification
  for each joiner. An admitted joiner's answer names no keepers. An entry peer will have to pass on the signed form.
- **Runs are not ordered by their clocks**, because a restarted origin's clock may have been set back.
- **The stream's own mark of the end comes first.** A bulletin can overtake the last chunk, and a viewer must not say `ended` and then play.
- **Paths hold 32 bits of an ID.** At 128 bits, a path of 48 hops would take 768 bytes. A false match, about one in 100 million
  for the longest path, only makes a peer choose another parent.
- **The origin's machine key is stored.** A key derived from the system's ID would change at each start on a system with none.
  A folder from the first release keeps the broadcast's key as its machine key, so that its name stays.
- **Only relays and queued joiners learn their second address**, as it costs the origin one more answer.

## Results

The simulator, seed 1, with the first release's scenario files. Nothing was lost in any run.

| | `totality` before | after | `branch` before | after |
| --- | --- | --- | --- | --- |
| Lag p50, p99 (s) | 1.160, 1.336 | 1.161, 1.345 | 1.216, 1.488 | 1.216, 1.453 |
| Join p50, p99 (s) | 0.65, 1.31 | 0.68, 1.30 | 0.67, 1.32 | 0.68, 1.30 |
| The origin's peak of control traffic (Mbps) | 0.34 | 0.37 | 0.31 | 0.33 |
| Overhead | 9.2% | 9.7% | 9.9% | 10.4% |

`stampede` at half scale, on seeds 1 and 2:

| | Before | After |
| --- | --- | --- |
| Join p99 (s) | 15.4, 15.2 | 15.4, 15.7 |
| Lag p99 (s) | 1.57, 1.74 | 1.77, 1.80 |
| Refusals a join | 0.28, 0.39 | 0.44, 0.47 |
| The origin's peak of control traffic (Mbps) | 2.95, 3.01 | 3.54, 3.64 |

The control traffic is the price of the longer IDs and the bulletin. Lag and refusals are a little worse on both seeds, though by
about as much as the seeds differ. A summary now holds fewer offers of free slots, which may be the cause. That was not tested.

With real processes on loopback, two dual-stack relays fed all six IPv6-only viewers. With protocol 1 all six stayed queued.

These runs had no IPv6 and no MTU. Tests cover IPv6 and the sizes of datagrams, but nothing was run over a real path with an MTU of 1,280.

## Wrong guesses

- The QUIC model's test held a capture that was mostly MTU probes. Without them, five small calls cost the caller 4,243 bytes, not 10,024.
- The lane's test of a single loss passed only because its seed never lost a report or a repair. Smaller fragments shifted the draws.
