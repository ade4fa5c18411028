# What was tried for players' remaining faults

Each figure is from one or two runs on a busy machine. The open faults are among the [known issues](../docs/known-issues.md#players-do-not-expect-some-kinds-of-video).

## A cut away from a long exposure

A camera with no sound sent a picture every 20 s, and an ordinary one replaced it 2 s after a picture. Players of `/live.ts` also had the exposure before in hand.
A build began the new camera 3 s after that picture, and not at the exposure's end. mpv then showed it after 16 s in place of 33, and VLC after 21 s in place of 38.

The exposure's silence had been sent, so the sound's timestamps went back by 17 s. A second build sent that silence only as time passed, so that nothing went back.
These are the seconds from the cut to the new camera on `/live.ts`, with exposures of 12 s and a cut 2 s after a picture.

| Build | mpv | VLC |
| --- | --- | --- |
| As it is, with or without sound | 17.5 | 21.5 to 22.7 |
| The exposure ends 2 s after the cut, and the camera has sound | 11.6 | 15.8 |
| The same with no sound, and silence sent as time passes | 10.4 | 15.7 |

Neither was kept. They save less than one exposure, and stay over the 8 s that count as live, because the player must also finish the exposure before, which it was given long before the cut.
Only a stream that repeats the picture each second could leave a player nothing to finish. That would drop the camera's sound, which comes with the next picture, and add pictures that the encoder never made.
HLS [has listed the whole length](players-that-keep-delay.md#a-cut-away-from-a-long-exposure) already.

Refusing such a stream to VLC and mpv was weighed, and not built. The cut comes long after they have connected, so only refusing every long exposure would help, and they show those rightly until a cut.

## A change of the sample rate in an exported file

| The file | Chromium |
| --- | --- |
| As exported, with a second description of the sound | Stops at the change |
| With the format stated in each frame | Stops with "Unsupported midstream configuration change" |
| After `ffmpeg -i show.mp4 -c:v copy -ar 48000 out.mp4` | Plays to the end |
| With a second track of sound that begins at the change | Plays on in silence. mpv, which is right today, also lost the second track. |
| With LATM, which states the format in the stream | ffmpeg cannot put it into MP4. In Matroska there is no sound at all. |
| Copied into Matroska | Does not start |

So only encoding the sound again helps. `export` would then need ffmpeg, and would no longer give the archived sound. It exits with 1 instead.

## An ordinary camera after a slow one

| The file | Pictures that Chromium dropped |
| --- | --- |
| As exported | 8 and 15 of 54 |
| Packed again by ffmpeg | 7 and 14 |
| With the last slow picture shortened to 1/30 s | 17 and 17 |
| In Matroska, in fragments, or with a tone in place of silence | 9 to 14, in six runs |
| Encoded again with the same times, as VP9 or as H.264 with more keyframes | 6 to 14, in eight runs |
| The same with only keyframes | 0, 0, 13 and 13 |
| Encoded again at 30 pictures a second | 0 and 0 |

Neither the packing nor the codec is at fault, so Chromium drops them for their times alone. Only adding pictures helped, and an export must have exactly the archived ones.

## A gateway's target duration with long exposures

HLS demands that the target never changes, that no segment is longer, and that a new segment comes within 1.5 targets. A camera may turn to exposures of 25 s at any time, and nothing then comes for 25 s.
So even if exposures were split, only a target of 17 s or more would keep all three rules. Players start three targets from the end, so all would be 51 s behind in every show.
A build with a fixed target of 25 s bore that out. Of a minute of an ordinary show behind nginx, mpv showed 26 and 27 s, where it shows 60. VLC showed 11 s and was 38 s behind, where it is 6 s behind.
Only segments that the gateway makes up could avoid that, and gateways could not agree on those.

## GStreamer beyond a restart of the origin

`playbin3` went on after such a restart on a viewer's playlist, on the small one and on the master. It stopped when its gateway restarted, and when the origin was away for 25 s from a gateway with no other peer, which then refuses.
The older `playbin` decodes umbra's HLS but shows none of it. It showed none of ffmpeg's own fragmented HLS either when it came late, so it seems to wait for the timestamps. Only segments made for each player could help.

## The page's first download

Two lists name functions that a watching page never calls. Without them the download was 845,070 bytes in place of 782,556, where 800,000 are allowed, so they stay.
No wrong entry is known. One would cost a reload, which TestThePageStartsWithOnlyWhatWatchingNeeds has as an expected failure.

## The tests of changes of picture

They once allowed a page to restart its decoder and go back, and left VLC's frames unjudged. They now run beside no other test, with both checks.
The pages passed 12 runs of 12, and the players 11. In the other, at a load of over 100 on 32 cores, VLC showed a frame whose clock read an hour before the show. Such frames of VLC are now passed over.
Pictures stood for up to 3.3 s at such loads, so the limit of 500 ms, and those frames, are still judged only with `UMBRA_LARGE_TESTS`.

## A page that is reloaded loses its place

A page that leaves cannot say whether it will return: a reload and a closed tab give it the same event. So its slot is either kept empty while others wait, or given to a waiter, who is then watching and may not be displaced.

A build let a viewer that had just left go first, and use the reserve, like one that has lost its parent. In TestAViewerThatComesStraightBackHasItsPlace it still had the small picture 20 s later, since an origin keeps no reserve for its own children.
In a larger tree, a crowd that returned from one marker would use up the reserve that viewers need when a relay fails. That build was not kept.

What is left to try is for each parent to keep a departed page's slot for some seconds, and for the page to keep its key and its parent's address. That needs a new message. It would cover a reload, but not a visit to the replay, which has no bound.

## Leads that gave no wrong answer

| Lead | What was found |
| --- | --- |
| A takeover leaves a second out of the small playlist, with no discontinuity | It did in 4 of 4 runs. The loss is a known issue. Both variants must count their breaks alike, so the playlist only begins anew there, as after [a gateway's own gap](bugs/gateways-own-gap-delays-vlc.md). No player was run on it. |
| With B-frames, a slow camera's small picture repeats some pictures | It repeated 2 of 8 at one picture a second, and 4 of 40 at five. Each that was left out came in a later chunk, so waiting would delay every small chunk by a second or more. The manual now says so. |
| "Save data" says "behind" if it is pressed while the source is away | It said `source-idle`, in the package's model. |
| A page that saves data keeps its first origin's clock | By reading, it now has the clock of whichever picture was set last. |
