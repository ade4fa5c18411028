# All the time that a picture is held counts as its age

Old video passed for live in three ways, and each had a test that was expected to fail. A camera at twice its stated frame rate was held back like a file.
VLC and mpv kept a stall as delay. A cut away from a long exposure delayed them by the rest of that exposure.

## At the origin

The origin [used to guess](bugs/fast-clock-held-back.md) whether a source that ran ahead was a file or a camera, from its speed and the evenness of its first 2 s.
That took none of six cameras at 720p for live. The guess is gone. Every encoder is read as its bytes come, and a picture is at least as old as its bytes.
Only a regular file on standard input is exempt, since the system says that it is one.

| Where the wait goes | Result |
| --- | --- |
| Into the chunk's date, as it did for a camera that was recognised | Dates must rise by 0.6 s for each chunk, so at twice the rate the age was a fifth too low. The replay takes lengths from dates, so it would list a file at 60% of its length. |
| Into the doubt that each slice carries | Chosen. The age is right within 0.1 s at 1 to 10 times real time, at an even pace or not. |

The cost is that a fast camera's chunks are dated by when they went out, so `export --from` goes by that time. A file without `-re` is called `behind` after 7 s.
A date alone could then put a picture from off air after a reopening. So a held chunk must have been on air both when it came and when it went out.
That is exact while the wait fits in 32 MiB. Beyond it, bytes also wait in sockets, for a time that nobody knows.
So such a chunk must have been on air for all the time since the reading first had to wait. With a camera at three times its stated rate and 4 s off air,
the export had 306 pictures from off air without this rule, and none with it. The cost is that the rest of that connection is counted as lost: 42 s, against 2.

### A head start

A wrong guess was that only a source which is too fast gets held. A live one that begins with a burst was held by that burst for good, and the console blamed its clock.
These are the seconds out of 60 in which a viewer said `behind`, in one run each. The last column is from a build that caught up on any hold of over 1 s.

| Source | When a hold had no age | With its age | And with catching up |
| --- | --- | --- | --- |
| `ffmpeg -re` by RTMP or SRT, or a line with stalls of up to 4 s | 0 | 0 | Not run |
| A head start of 5 s | 0 | 0, with a critical warning | 0 |
| A head start of 10 s | 0, which was false | 52 | 4 |
| Exposures of 12 s, of which the first two come together | 17 | 52 | 27 |

Catching up costs viewers a gap, which was 2 s for a head start of 5 s. So a hold of up to 4 s is left as it is.

A way to declare an RTMP or SRT source a recording was not built, since `-re` does that already.
A gateway's playlist has no doubt in it, and needs none: a page that plays from a gateway never says `live`.

## In players

The viewer models a player that shows all it gets in real time. While that player has over 5 s in hand, chunks are left out, and the next is marked as a discontinuity.

| Stall | Chunks left out | From live afterwards, in the model | Before |
| --- | --- | --- | --- |
| 5 s | 0 | 6 s | 6 s |
| 10 s | 5 | 6 s | 11 s |
| 15 s | 10 | 6 s | 16 s |

One limit for all was a wrong guess. VLC on HLS fills its own buffer again after a stall, so HLS players may hold only 2.5 s.
These are seconds from live after a stall of 5.8 s, in one run each with real players, on a busy machine.

| Limit for HLS | mpv, `/live.ts` | VLC, `/live.ts` | mpv, HLS | VLC, HLS |
| --- | --- | --- | --- | --- |
| None for either | 7.0 | 6.4 | 6.9 | 10.7 |
| 5 s | 6.1 | 5.5 | 6.0 | 9.0 |
| 3 s, which leaves no slack if the stall falls worst | 5.9 | 5.3 | 3.8 | 6.7 |

Four cases needed care.

- A player goes on only from a keyframe. With one every 10 s, a stall of 4 s cost up to 11 chunks. Chunks are now left out just before a keyframe is due, and it costs at most 4.
- ffmpeg's `fps` filter sends a whole exposure at once, which a player rightly has in hand. So the delay must outlast two chunks that come at the stream's own pace.
- A slow camera's first two pictures come together. The first version left out one of five exposures of 20 s, which an outside test found. A player may now also hold the length of the chunk itself.
- The page jumps to live by itself, and would starve while chunks are left out. It has a list of its own.

After a cut away from a long exposure, VLC and mpv still show that exposure for its whole length, [since they have been given it](players-that-keep-delay.md). They then go on within 6 s of live.
