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

Alone on a clean line it gets about three quarters of the speed, and with 1% of random loss a third. Where the feed's own keyframes almost fill the modem's queue,
it still costs a few frames. [The figures](../docs/figures.md#adding-beside-a-live-feed) have those cases.
