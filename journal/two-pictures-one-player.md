# Two pictures in one player

## The problem

A viewer changes between the full and the small picture at any second. The picture must stand still for under 0.5 s and show no second twice, in three browsers, VLC and mpv.
The two differ in size, frame rate and profile. The small one comes 0.3 to 1 s later. The full one may have a keyframe only every 8 s, and so may a thinned small one.

All figures are the longest time between two frames on the screen, read from the clock stream as in `e2e/picture_change_linux_test.go` and `e2e/player_change_linux_test.go`.
The change is made with "Save data". They are one to three runs each, on 32 shared cores with a load of 50 to 120. VLC saves every third frame, so 0.2 s is its floor.
At a load of 160 the encoder itself fell behind, and pictures stood for up to 4 s.

## One stream, or two players

| Option | Verdict |
| --- | --- |
| Two video elements, of which the page shows one | It does nothing for VLC or mpv, and a phone would run two decoders. Not built. |
| A master playlist at the viewer | The viewer has only one picture at a time, so there is nothing to choose. Not built. |
| **Splice the two into one stream** (package `mixer`) | Chosen. The program and the page's WebAssembly share it. |

**Up.** A decoder can start only at a keyframe, so the full chunks wait for one, and for the small picture to reach it. The first design held them in the tree's node.
That made `/played` late for a reason that only players have. Now the node passes both on at once, and the players' side puts them in order.

**Down to a thinned picture.** Its next keyframe may be seconds away. Waiting would stop the sound, and showing the last keyframe would go back in time.
So the viewer writes frames of 20 bytes that repeat the last full frame, and lays the small picture's sound under them.
The first version repeated the last reference in decoding order. With a B-pyramid, Chromium and Firefox then went back by two frames. It now names the one that is shown last.
The origin had the same fault: when ffmpeg failed between keyframes, thinning began with an old keyframe. It now holds the last encoded frame.

## The pages

| Change, each added to the last | Down, encoded | Down, thinned |
| --- | --- | --- |
| None (Chromium, the program's page) | 0.48 s | 0.67 s |
| Play at 0.75 of the speed from the click until 1.2 s more is in hand | 0.15 s | 0.04 s, but 0.83 s in WebKit, whose speed the page never changed |
| Do so in WebKit too, and keep 0.7 s more in hand on the small picture | 0.09 to 0.21 s | 0.06 to 0.23 s |

The last row covers both pages in all three browsers. Up was 0.05 to 0.12 s. The first row had a heavier test stream, so it is not strictly comparable.
A viewer that loses its place gets no such warning, and also waits until the loss is noticed. That was not timed in a browser.

"Live, small picture" in the header wrapped at 360 pixels, which would move the picture at each change. The words are now under the picture.

## VLC

| Symptom | Cause | Fix, and what it gained |
| --- | --- | --- |
| On `/live.ts` the thinned picture did not play. | VLC's decoder never got the PPS with the id 255, which the held frames used. | The id is 254. |
| Each change lost 1.1 s, also on `/live.ts`. | On decoding a frame of another size, VLC seems to throw away those that wait for the screen. | 40 copies of the last frame come first, so that it loses only those: 1.1 s to 0.2 s. |
| On HLS a change down stood for 2.0 to 2.2 s, once with a garbled picture. | VLC starts its demuxer again at a discontinuity. | For VLC a change is no discontinuity, and the keyframe alone tells of the new size: 0.2 s up, 1.1 s down. |
| That last 1.1 s | The copies were 0.3 ms apart, so VLC found them late. After 11 late frames it drops the next, which was the keyframe. The first guess, a stale PPS, was wrong. | They are 4 ms apart, and the rest of that second runs a little faster: 0.2 to 0.3 s. |

A VLC that is starved of processor time still drops frames, and is then garbled until the next keyframe.

With no discontinuity, the sound's format must stay. So the small picture now has as many channels as the full one, with the same sound in each.
At 37 kbps, synthetic speech had a signal-to-noise ratio of 19.6 dB in two equal channels, and 16.0 dB in one. ffmpeg's own mix to one channel had also been 3 dB louder than the source.

## mpv

mpv needed nothing to play on. On `/live.ts` it stood for 0.08 to 0.7 s, and on HLS for 0.1 to 1.2 s.
The guess was that a reload had come just too early for the first small segment. A log of its requests showed the stall with no such miss. mpv had started with one segment in hand, and it pauses for a second whenever it runs dry.

These are changes down, with a keyframe every 3 s, for six players that were opened 1.15 s apart.

| Its first playlist | From live | Stood for over 0.5 s |
| --- | --- | --- |
| As it is | 2.8 to 4.4 s | 2 of 6 |
| Waits until a keyframe is the third file from the end, where mpv starts | 3.4 to 4.4 s | 4 of 12 |
| **Waits until it is the fourth, and leaves out the last** | 4.4 to 5.2 s | None of 18. The longest was 0.45 s. |

So mpv on HLS is about 1.3 s further from live than it was, and may start up to 3 s later.

## Gateways

`/live.m3u8` stays the full picture's list of segments, since scripts read it. The new names begin with `/live` too, so the published nginx recipe passes them on.
The master playlist takes its rates from the signed slices, so gateways agree. The small variant keeps the full one's count of breaks, because variants must.
A change between encoding and thinning therefore has a new `EXT-X-MAP` and no discontinuity. hls.js stood for 0.2 s there, mpv for 0.3 s, and VLC for 1.0 s.
VLC now gets the 40 copies there too. In runs of one and two, it stood for 1.06 s without them when ffmpeg failed, and for 0.36 to 0.37 s with them.

The page lets hls.js choose by the line. hls.js moves up at any segment, and the picture then stood until the next keyframe. In a show with sound it also loads the last second again.

| Attempt | Up stood still for |
| --- | --- |
| None, with a keyframe every 2 s | 0.1 or 1.05 s |
| Allow it only when the next second has a full keyframe | 1.05 s, since the second before was loaded again |
| Also answer that request with the sound alone | 1.05 s. Chromium seems to drop the pictures all the same. |
| Set a private flag of hls.js instead, to make it tolerate a hole in the sound | 1.05 s |
| Allow it only when the last second has one | 0.1 s in two runs, and 2.8 s in one in which hls.js did not load it again |
| **Also let the gateway put that keyframe's segment first** (`live/up/`) | 0.1 s, with and without sound |
