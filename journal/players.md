# The viewer splices chunks into one unbroken stream

## The problem

Four players must play through gaps, encoder restarts and origin restarts with no reload, and a peer
with no player must stay cheap: a thousand of them share one test machine.

## The options

| Option | For | Against |
| --- | --- | --- |
| Serve the chunks as HLS segments | No work at all | Time jumps at each gap. A player that has seen a sound track waits for it. `/live.ts` needs the frames anyway. |
| Repair everything at the origin | Done once | The origin cannot know which chunks a viewer will lose. Silence would cost every viewer upload. |
| **Splice at the viewer, on request** | One piece of logic for HLS, TS and export | 0.9 to 1.4 ms for each second watched, and 0.4 ms more for each TS client (`BenchmarkSecond`) |

Only the last was built. The hub keeps pointers to the last ten chunks. A client's request parses them,
closes the gaps, and lays silence where sound is missing. With no client, a chunk costs no allocation.

## What real players did

ffmpeg 5.1, mpv 0.35 and VLC 3.0 each played both forms, and saved what they showed of a stream
whose pictures encode the time. Chromium played the page.

| Failure | Cause | Fix |
| --- | --- | --- |
| VLC on HLS stopped for good at the first discontinuity, in all four kinds of fault. | It restarts its MP4 demuxer and does not fetch `EXT-X-MAP` again. | The segment after a break starts with the initialisation segment. |
| With a keyframe every 8.3 s, hls.js froze or stayed blank for 4 to 7 s in five of six joins. | It starts by distance from live, and knows nothing of keyframes. The guess that fMP4 made this harmless was wrong. | The playlist reaches back to a keyframe and names it with `EXT-X-START`. |
| mpv on `/live.ts` quit 60 s into an outage. | Its network timeout | A null packet every 5 s. |
| ffmpeg and mpv on HLS quit after an outage of 130 s. | They allow 100 reloads with nothing new, half a second apart. | While the viewer is not live, a reload waits up to 3 s. |

Leaving `EXT-X-DISCONTINUITY` out would also have spared VLC, since the spliced timestamps do not
jump. It was kept because the program date-time does jump there, and settings may change.

## The target duration

It was the longest listed segment, usually 1 s. RFC 8216 forbids it to change, and lets a player give up
on a list that stands still for 1.5 target durations. At 3 s a standard player would start 9 s from
the end, which is not live, so it is 2 s. Longer chunks are cut into files, some of which hold only sound.
The standard start point is 6 s from the end, and up to 15 s with rare keyframes. hls.js obeys it, so the
page asks for a playlist that names a recent keyframe.

## Changes of settings in the replay

The replay is listed from the catalogue alone, and guessed breaks from pauses. Reading every keyframe
chunk would fetch the whole show before it starts. Bisecting misses a change that is undone. A
discontinuity at every keyframe would restart VLC's demuxer every second. So the catalogue's keyframe field
has a third value, which is the only option that was built.

## What still fails

mpv and VLC keep a stall as delay. After the encoder stood still for 4 s and then caught up, mpv on
`/live.ts` lagged by 5.0 s in place of 2.0 s, and VLC on HLS by 7.2 s in place of 5.2 s; after 6 s, VLC
on HLS lagged by 10.2 s. The viewer could withhold part of a backlog from them. It does not, because
players must get the same chunks as `/played`, and a recording would lose seconds that were delivered.

Opened on HLS over 15 s before the first picture, all three players give up on the
503. On `/live.ts` all three waited 100 s and then played.

## A replay whose sound ends first

The replay of a show whose picture had changed size sometimes never ended. The size was innocent: the second encoder's sound had stopped a second before its picture,
and a browser plays only what has both. A first guess, that hls.js passed over segments which the playlist gave as very short, changed nothing.

Silence up to the last picture still left 3 of 16 such shows hanging. Where the silence began after a small hole in the sound, Chromium dropped the pictures up to the next keyframe.
So the silence now goes on from the last sound, for which the replay reads the chunk before. After that, 28 of 28 shows ended.

There was a second cause. The playlist gives the last chunk before a change of encoder a rough length, which can leave a hole of 40 ms. Chromium plays the sound across it
and leaves the picture standing. On a busy machine that happened in 4 of 24 runs. The page now seeks once on the spot when it crosses a hole, and it happened in none of 28.
