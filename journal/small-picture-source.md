# Making the small picture

## The problem

A crowd of phones has under half the upload that 2 Mbps for everybody takes, so the origin is to send a second, small picture.
A player must be able to change between the two at any second. So each full chunk needs one small chunk with the same number and
span of time, which begins with a keyframe. Full chunks are not all one second long: they follow the encoder's keyframes, cuts and long exposures.
Making the small picture must never hold the full one up, and must go on when ffmpeg is missing or fails.

## The options

| Option | Processor | Added delay | Verdict |
| --- | --- | --- | --- |
| One ffmpeg for the whole show | 0.18 cores on the eclipse feed below, run from a file | Not built | ffmpeg holds a chunk's last pictures until the next chunk's come, which is a whole second, or for ever if the source stalls. It cannot be told through a pipe where the next keyframe must be. Each cut, change of size and crash needs a restart that loses the pictures since the last keyframe. |
| **One ffmpeg for each chunk** | 0.43 cores on the same feed | 0.40 s | Chosen. The process gets the pictures since the last keyframe, and returns only this chunk's. It keeps no state, so a cut or a crash needs no code. |
| Thinning, with no decoder | Under 0.02 cores | 1 ms | The fallback. It shows a still picture every 2 to 4 s, with the full picture's sound. |

A process for each chunk costs over twice the processor time. Starting ffmpeg takes 0.07 s, and the pictures since the keyframe are decoded again for each chunk.
That is a quarter of a core more on one machine, which is cheap beside the rules that it saves.

## Figures

Each feed is 20 s of x264 with speech at 128 kbps, sent in real time through the product's ingest by `tools/smallbench`, at a rate of 300 kbps.
The pictures are synthetic: the demo's eclipse with sensor noise added, and ffmpeg's moving test card. These are single runs on 32 shared cores with a load of about 70, so the delays are high.

| Feed | Method | Rate | Largest chunk | Chunks with a keyframe | Delay, median and most | ffmpeg's cores |
| --- | --- | --- | --- | --- | --- | --- |
| Test card, 720p30, 2 Mbps, a keyframe each second | ffmpeg | 290 kbps | 37 kB | 20 of 20 | 0.42 s, 0.62 s | 0.35 |
| Eclipse, 720p30, 2 Mbps, every 2 s | ffmpeg | 216 kbps | 36 kB | 21 of 21 | 0.40 s, 0.72 s | 0.43 |
| Eclipse, 1080p60, 6 Mbps, every 4.2 s | ffmpeg | 158 kbps | 31 kB | 22 of 22 | 0.76 s, 1.32 s | 1.27 |
| Test card | Thinned | 244 kbps | 45 kB | 11 of 20 | 1 ms, 6 ms | |
| Eclipse, 720p30 | Thinned | 279 kbps | 130 kB | 6 of 21 | 1 ms, 5 ms | |
| Eclipse, 1080p60 | Thinned | 260 kbps | 155 kB | 7 of 22 | 2 ms, 10 ms | |

In stills side by side at 640x360, as judged by a model, the encoded eclipse keeps its stars, prominences and streamers, and only the finest rays are softer.

## What each part needed

**The sound's seams.** AAC frames overlap, so sound that is encoded a second at a time clicks at each join. A test tone jumped by 0.39 of its height there.
Each process now gets four frames of the last chunk's sound too, and the two frames at each end of its output are thrown away. The jump is then 0.0004.
A chunk's last 43 ms of sound therefore travel in the next chunk, under their true times.

**Equal settings.** Players take new settings for a break. Every process is told the same frame rate and level, and x264's `stitchable` option, and the true times are put back afterwards.

**Thinning cannot begin every chunk with a keyframe.** The first guess was that keyframes have 27 to 45 kB. With a quiet picture and sensor noise they had up to 140 kB, which is nearly four seconds of the rate.
So a keyframe is sent when the last one has been paid for, and a viewer can start only there. The chunks between hold pictures of about 20 bytes that say "nothing has changed", which umbra writes itself.
There are 15 of those a second, because decoders hold a few pictures back. ffmpeg decodes each to the keyframe's exact pixels. Chromium and Firefox played one stream of thinned, encoded, full and black chunks through the page's feed without an error or a stall.

**Thinning must not repeat a keyframe.** At first the newest keyframe was sent again whenever the rate allowed, so that joiners could start sooner. That leaked video from off air.
An origin that was cut off signed a keyframe during an end that it had not heard of. Viewers refused that chunk by its number, but got its keyframe in the small chunks after the reopening. It happened in 3 of 4 such splits on real programs, also with a working ffmpeg, since a chunk after a gap is thinned.
Forgetting the keyframe when word of an end comes would not be enough, because small chunks that repeat it may have been signed already. So a small chunk now holds no picture but its own second's. A joiner waits for a keyframe, as on the full picture.

**When even that fails.** A recovery point cannot be shown by itself, and a keyframe may be over 4 s of the rate. The picture is then black, and the sound goes on.
Sound that takes over three quarters of the rate is left out. Each chunk says how it was made and why, so that the origin can warn its operator.

**A slow ffmpeg.** A chunk waits 2 s for it. After one failure no further chunk waits: they are thinned at once, and every 10 s ffmpeg is tried beside that. It is used again when such a try takes under 1 s.

## At the origin

| Question | Choice | The other options |
| --- | --- | --- |
| The stream is hardly larger than 300 kbps. | The small picture gets at most half the stream's rate, and none under 64 kbps. | Refusing to start would break commands that work today. Turning it off would leave a queue dark just when the operator has lowered the rate to let it in. |
| The origin has one or two slots. | Those come first, and the small picture is sent only if one child fits beside them. | Converting one would halve the top of the whole tree for six small viewers. |
| The chunks hold no video. | Bulletins stop offering the small picture, unless the source posts small chunks. Each is found again by the hash of its full chunk. | Offering an empty picture would count its viewers as served, and keep upload for nothing. Pairing by number fails, since a backup numbers its buffered chunks only when it takes over. |
| A backup must encode its first chunk, which may have no keyframe. | It keeps the other origin's pictures since the last keyframe, and tries ffmpeg every 10 s, so it can warn beforehand. | Encoding all the time would cost ten times as much, for chunks that are thrown away. |
| Nobody watches the small picture. | It is encoded all the same. On the tests' 640x360 stream that takes 0.25 cores, of which 0.09 is starting ffmpeg. | Encoding on demand would start the first viewer on a thinned keyframe of up to 4 s of the rate. That was not built. |

## What is left

- A change of method changes the settings without raising the chunk's count of breaks. VLC then stands still for a second [at a gateway](two-pictures-one-player.md#gateways).
- A takeover loses the small chunks that the dead origin had not yet sent, usually one. The backup has their full chunks, but cannot sign under the old run.
- The cost grows with the time between keyframes. Above 30 s the chunks are thinned.
