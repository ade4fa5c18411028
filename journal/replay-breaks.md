# The replay joins pictures, not sound, at a break

## The problem

Wherever an encoder had reconnected, the Archive page skipped up to 10 pictures. At one picture a second with B-frames, Chromium showed 6 of 17. `export` had them all.
Pictures that show their own numbers were read from the screen in Chromium and Firefox, on 32 shared cores with a load of 20 to 80.

hls.js begins a new stretch where the sound before it ends. But a new encoder's first picture is shown about 20 ms after its sound begins, and two pictures later still with B-frames.
Chromium stopped its picture at that hole while the sound went on, and the page's seek, which starts it again, came up to 250 ms later.

## What each change did

| Change, each added to the last | Result |
| --- | --- |
| The page lengthens the first picture after a break back to the last one | At 30 pictures a second there was no hole and no seek, and none was lost. That picture stood for 130 ms. |
| Silence also fills a hole before sound that begins late. With B-frames, a slow camera's first chunks have none. | Measured together with the row above. Chromium no longer dropped all pictures up to the next keyframe, but it missed 2 of 17 around the pictures that now lasted 3 s. |
| The page names the stretch that follows, and the sound ends that much before the last picture, also counting earlier chunks' | With one encoder on both sides, pictures keep their pace, and Chromium decodes 17 of 17. The first change is still needed where B-frames begin. |
| The last decoded picture lasts until the stretch's end, if the next has no B-frames | Firefox had waited there for good, in four runs of four. It now went on in four of four. |

Putting every stretch on one timeline, as the live stream has, would need the length of each before the playlist is sent. That means reading both ends of every stretch, which the replay does only for ffmpeg.

## Wrong guesses

Firefox missed some B-frames after each break, and the lengthened picture was blamed. It missed the same without it, and also with no break.
They were the ones that had been loaded after it began to play. It seems to show all that it has decoded whenever it must wait for a segment. The page now [gives it a head start](bugs/firefox-drops-slow-b-frames.md).

Chromium drops about 20 pictures where 30 a second follow one a second. It drops 7 to 13 in such an exported file, so it is no fault of the join.
