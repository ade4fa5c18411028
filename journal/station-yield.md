# Adding beside a live feed

The problem: `add` filled its line's queue, and a 1 Mbps feed on the same 2 Mbps line lost a quarter to a third of its frames.

All runs are 40 s of a real `add` and a real SRT feed (0.9 Mbps, 200 ms of latency), in two network namespaces joined by a tail-drop queue. The machine was busy with other work.
"Narrow" is 2 Mbps with a queue of 300 ms and a round trip of 40 ms, beside the feed. "Alone" is 20 Mbps with 100 ms of each, and no feed.

| Design | Narrow: frames lost of 1,260 | Narrow: `add`, Mbps | Alone: `add`, Mbps |
| --- | --- | --- | --- |
| QUIC by itself, which is `--no-yield` | 321 to 368 | 0.3 to 0.4 | 17.7 to 18.0 |
| Double the rate until a queue shows, and cut it for each queue (e2a1a59) | 80 to 121 | 0 | 6.8 to 8.1 |
| A brake while there is a queue; a standing queue of 5 ms lowers the rate | 0 | 0 | 14.5 |
| The same, but a narrow line may wait up to 25 ms (9f71f06) | 0 | 0.4 | 10.3 |
| The same, growing only while the rate is used, and never judging by under four samples | 0 | 0.6 to 0.8 | 13.1 to 15.4 |

## What was learnt

- **The limit in the socket could not be used.** It holds packets after QUIC has timed them, so its own wait looks like a queue. The pacer sits above QUIC, and reads only its round trips.
- **A queue shows two round trips late.** Doubling reached 12 Mbps on the 2 Mbps line before the first cut. The start now grows by 1.4.
- **A keyframe is not congestion.** It makes a queue of 70 ms once a second, and cutting the rate for each left nothing. The brake has no memory, and only a queue that never drains changes the rate.
- **Two packets take 9 ms to leave a 2 Mbps line.** With a threshold of 5 ms the upload yielded to itself.
- **A braked upload takes few samples,** and two of them fell on keyframes again and again.

A fixed default limit was not built, since no figure suits both a 2 Mbps line and fibre. A window of bytes in flight, as in LEDBAT, would bound the queue more tightly, but quic-go does not show that count.

## What it costs

Alone on a clean line it gets about three quarters of the speed, and with 1% of random loss a third.

A real `add` and a real SRT feed of 0.9 Mbps, with 200 ms of latency, shared a tail-drop line between two network namespaces for 40 s.
Each cell is one run, on 32 cores that were busy with other work. A rate counts whole pieces, so it reads low on a narrow line.

| Line, queue and round trip | Frames lost of 1,260 | `add`, Mbps | With `--no-yield`: frames lost | `add`, Mbps |
| --- | --- | --- | --- | --- |
| 2 Mbps, 300 ms, 40 ms | 0 | 0.63 | 321 | 0.37 |
| 2 Mbps, 1 s, 1 ms | 0 | 0.73 | 106 | 0.42 |
| 2 Mbps, 100 ms, 150 ms | 3, and 0 with `--max-upload 250kbps` | 0.10 | 379 | 0.26 |
| 10 Mbps, 20 ms, 40 ms | 1 | 3.8 | 10 | 7.4 |
| 20 Mbps, 100 ms, 100 ms, no feed | | 13.1 | | 17.7 |
| 20 Mbps, 100 ms, 30 ms, no feed, 1% loss | | 5.6 | | 17.6 |

## Staying off the line around keyframes

A keyframe shows as a leap in the queue, and keyframes come whole seconds apart. So the upload sends nothing from shortly before the next until that has half left.
In the model, with round trips of 10 to 300 ms, none of 60 keyframes is now cut short. At 150 ms it was 5. Waiting for two leaps before believing them left 1.

These runs are 30 s of a real `add` and a real SRT feed of 0.9 Mbps, on a line of 2 Mbps with a queue of 55 ms. The feed alone fills 45 ms of that, and loses nothing. The machine had a load of about 90.

| Round trip | The feed's packets dropped, before | Now | `add` in Mbps, before | Now | Runs that lost a frame, before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 40 ms | 10, 5, 6 | 2, 1, 4 | 0.91 to 0.98 | 0.93 to 0.96 | 0 of 3 | 0 of 3 |
| 150 ms | 120, 6, 107 | 7, 36, 25 | 0.60 to 0.91 | 0.62 to 0.80 | 2 of 3 | 3 of 3 |

So it saves about two thirds of the dropped packets, and does not close the bug. SRT's latency was 250 ms, which leaves little time for a repair at 150 ms.
Alone on 20 Mbps it got 16.1, 14.4 and 13.4 Mbps, beside 16.0, 14.4 and 14.4 before. On Wi-Fi, whose jitter can pass for keyframes, it has not been measured. It pauses for at most 28% of the time.

## Letting the feed repair what is dropped

An upload cannot learn that a queue is short before something has overflowed it. So some of the feed's packets will be dropped, and the question is why that costs frames.
RTMP and `umbra send` send them again for as long as it takes. SRT gave up after 250 ms, which is less than one repair takes on a long path.

Two things changed. The origin times each SRT caller's handshake, and waits 250 ms and five of those round trips, up to 3 s.
And an upload that loses a packet behind a queue slows to a tenth for two round trips, since the feed hears of its own losses at the same moment.

Each run is 40 s of a real `add` beside a real ffmpeg of 0.9 Mbps, with the address that the origin prints. The machine had a load of 50 to 90.
The cells count the frames of 1,200 that were missing or spoilt in `export`, so one lost packet can count for up to 30.

| Line, queue and round trip | Before | Only the upload's pause | Only a longer wait (four round trips, up to 1.8 s) | Both, as chosen |
| --- | --- | --- | --- | --- |
| 2 Mbps, 55 ms, 150 ms | 30, 0, 0, 0 | 0, 30, 30 | 14, 0, 0 | 0 in five runs |
| 2 Mbps, 55 ms, 600 ms | 171, 153, 23, 29 | 24, 51, 66 | 12, 30, 0 | 0 in five runs |
| 10 Mbps, 20 ms, 40 ms | 0, 0, 0 | Not run | Not run | 0, 0 |

We had expected the longer wait to be enough. A trace showed the upload overflowing the queue for over a second, so that the repairs were dropped too.

The wait makes an SRT feed later by five round trips, and that counts toward its age. On the line of 10 Mbps, `add` got 5.2 and 5.7 Mbps, beside 5.4 to 7.4 before. On the narrow lines it got about the same as before.
The round trip counts from the caller's first packet, so a lost handshake packet adds 1.25 s to that connection's wait. Counting from its last would be too short on a long path, since it repeats the packet every 250 ms.

| Not built | Why |
| --- | --- |
| The origin tells the station of the feed's losses, and it halves its rate | The frames are lost by then. |
| One latency of over 1 s for all | Every near encoder would pay for the far ones. |
| `add` waits while an SRT feed comes from its address | Raw frames could not be added during the show, and two sites can share an address. |
