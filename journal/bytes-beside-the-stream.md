# Where the bytes beside the stream go

## The problem

`totality` sent 9.9% more than it played, and each 1% is 1% fewer viewers when upload is short. `umbra-lab sim --counters` now gives the account.

| Share of the stream | Before | After |
| --- | --- | --- |
| Lane headers and tags | 3.55% | 1.9% |
| IP and UDP headers | 2.49% | 2.1% |
| Slice headers and signatures | 1.31% | 1.0% |
| Probes | 0.77% | 0.55% |
| Reports, counts and heartbeats | 0.61% | 0.6% |
| All other messages, pulses included | 0.05% | 0.13% |
| Stream that is not played: repairs, copies during moves, a leaver's last chunk | 1.0% | 1.1% |

Partly filled last fragments were a suspect, and add only 0.15% to the headers.

## What each change gains

Simulated `totality` without keepers, seed 1. Each row is on top of the last.

| Change | At 0.4 of the crowd | Whole |
| --- | --- | --- |
| None | 9.8% | 9.9% |
| A header of 26 bytes in place of 40 (ba58c83) | 8.5% | |
| Datagrams of 1,432 bytes, and so slices of 9.8 kB (125d217) | 7.6% | 7.7% |
| Rounds of probes of 100 and 40 ms in place of 160 and 60 (173ba2e) | | 7.46% |
| Slices of eight datagrams (6bd03ea) | | 7.40% |

Lag p99 stayed at 1.34 to 1.35 s.

**The header** carries 16 bits of the number and of the time, and 24 of the position. The receiver restores the rest. It takes the whole
position from the slice's own header, so a fragment that comes before any such header is treated as lost. The tag has 96 bits. The stream's bytes
are signed anyway, and a forger gets one try for each datagram that it sends.

**The size** cannot simply rise, because WebRTC on a path of 1,280 bytes leaves just 1,200. So each lane is tested with one datagram. The test told
the truth only once fragmentation was forbidden. 1,452 bytes would save another 0.05%, and do not fit PPPoE with IPv6.

**Shorter probes** alone failed the test of a path with 100 ms of jitter, so a round is longer there.

Slices of ten narrow datagrams with a pulse every 80 ms gained 0.3%. They were left out, because two lost pulses in a row would then look like a failed parent.

## What is left

Headers and signatures are 5.0%. Of that, 2.1% belongs to IP and UDP, and 1.5% to tags and signatures.
