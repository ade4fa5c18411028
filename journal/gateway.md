# HLS that is the same on every gateway

A cache in front of two gateways mixes their answers, so a segment's name, bytes, sequence number and discontinuity number must be equal on both.
A viewer's own playlist has none of that. It closes up its own gaps, shifts all times to its own start, and counts from when it began.

| Option | Result |
| --- | --- |
| Serve the viewer's playlist, and pin each player to one gateway | A player must reload when its gateway dies, and the cache holds everything twice. Not built. |
| Number segments by the second of their time | Chunks are not exactly 1 s long, so two can fall into one second. Not built. |
| List a missed chunk, with `EXT-X-GAP` or a 404 | VLC sticks on both ([players](players.md)). |
| Make each segment from its chunk alone, as the replay does, and begin the playlist anew after a gap | Chosen |

One thing cannot be known from a chunk alone: how many breaks came before it. So the origin signs that count into each chunk, in 19 bytes.
It starts from the time, so it rises across restarts, and stays under 2^31, which is all that ExoPlayer reads.
A viewer's own playlist starts its numbers from the time too. It used the chunk's number, which passed 2^31 after a restore,
and went back after a restart when a long exposure had made several segments of one chunk.

A gateway used the chunk's number too, which passes 2^31 at the first restart or takeover. No function of that number will do: its low bits start
at random in each run, and a playlist's must never go back. A count kept where the video is cut would differ between two origins, and could go back at a takeover,
as the count of breaks did. So the origin fills both counts in when it signs, and starts them from the time of each run's first chunk. That takes 20 bytes more.
A run that takes over at the next place [goes on with the other origin's count of breaks](bugs/gateway-skips-at-takeover.md), but [has numbers of its own](bugs/gateways-differ-during-a-split.md).

The cost is that a gateway cannot split a long exposure, so its target duration then grows.
[The figures](earlier-figures.md#the-gateway) have the run with 500 players. Exactly one request for each segment misses the cache, because nginx makes the others wait for it.

## Players that hold to RFC 8216

GStreamer 1.22 stood still for good when the origin restarted. The signed numbers had leapt by 131,000, and the new playlist shared no segment with the old. RFC 8216, 6.2.2, lets the number rise only by the segments removed.
Two gateways must also agree on the numbers, whenever they started, or players go back when nginx turns from one to the other. No one playlist can do both after a gap.

| Option | Result |
| --- | --- |
| The origin counts on after a restart | Not built. It would not cover a takeover, a dropped second or a gateway's own gap, and two starts from one snapshot would share numbers. |
| Every gateway counts for itself | Not built. [Gateways that chose their own numbers](bugs/gateway-lifts-numbers-alone.md) disagreed. |
| GStreamer gets its own text at the same address | Not built. A cache with the earlier recipe would pass it to browsers. |
| A second playlist that the gateway numbers itself, to which GStreamer is redirected | Kept. From 22 to 30 s after a restart, GStreamer showed 240 of 240 pictures. |
