# Relays were measured through other viewers' narrow downlinks

**Found by** an outside test of a rush in which every viewer can download 3 Mbps of a 2 Mbps stream.

**How it showed.** The uploads could feed twice the crowd, but 72 of 260 viewers never played.

**Cause.** A figure cannot exceed what the partner's downlink has left beside the stream, so most relays measured one slot or none. The test for more upload needs children, which those without a slot never get.

**Fix.** A partner already says when it can rule out its own downlink. If it does not, and the figure is under twice the stream's rate, the peer has the origin time it, once.
Browsers do not, and nor does anyone in an audience of 2,000 or more, because the origin times only a few peers at once.

**Tests.** The transcript `measure-by-the-origin`, and TestARushOnNarrowDownloadsFindsTheRoom.

| Seeds 1 to 3 | Chunks not played, of about 3,700 | Viewers that waited beside free room | Join p50 |
| --- | --- | --- | --- |
| Before | 1,452 to 1,636 | 149 to 163 | 12 to 20 s |
| With this rule alone | 20 to 387 | 3 to 65 | 3.5 to 7.1 s |

**Cost.** One more connection to the origin, and one more measurement, for each such peer.

**A second cause.** The origin timed many peers at once only if half of its line carried 36 Mbps for each. Otherwise it timed four, or one after a doubtful round, and told most others that it was busy.
It now also times as many as half of its line carries by their own rough figures. On seeds 1 to 12, the chunks not played fell from 7.0% to 2.8%, and in the worst run from 23% to 7%.
TestAnOriginMeasuresAsManyPeersAtOnceAsItsLineCarries shows it, and the rush may now lose 10% in place of 20%. A peer whose rough figure was far too low can now share the line with more others, and get a low figure.

**What is left.** Some still wait, because the origin's line limits how many it times, and because [joiners wait while anyone is late](../late-viewers-first.md).
