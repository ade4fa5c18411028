# Going back during the show

## The problem

A viewer who looked away during totality could not see it again without leaving the page. The seek bar snapped back to live, and "Replay" loaded another page,
which gave up the viewer's place, muted the sound and left full screen. The page had 10 kB to spare before its first picture.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What plays the past? | One long Media Source buffer for live and past | Not built. Browsers evict at 100 to 150 MB, a phone's far sooner, and it is all memory. A seek within open GOPs is a known way to fail a decoder. |
| | A second video, with the live one hidden behind it | Not built. The return would be instant, but a phone would decode twice, and sound, captions and an iPhone's full screen belong to one element. |
| | **The one video, with a new decoder for each seek** | Chosen. A takeover, a break or a change of picture needs no rule of its own, because each seek runs the same `feed.Feed` as a joiner does. A canvas holds the last frame meanwhile. |
| What is kept? | Segments, ready for the decoder | Not built. They are on one decoder's timeline, and nobody else could verify them. |
| | **Chunks with their signed headers** | Chosen. They can be passed on later. Making a segment again costs milliseconds. |
| Where, in a program? | Files with names | Not built. They would be a stored format, and a crash would leave up to 1 GB behind. |
| | **Files of 30 chunks that have no name** | Chosen. The system deletes them. A restart loses the store, and the keepers then have those seconds. |
| From when, in a program? | From its start | Taken out. A thousand viewers on one machine would write 230 GB at 2 Mbps, and a Raspberry Pi that feeds VLC would wear out its card for nothing. |
| | **From when its page is first opened** | Chosen. The last ten chunks wait in memory, where the player's hub has them anyway, so the store also has the page's first picture. |
| How does a program serve it? | Each segment by itself, as the replay does | Not built. The replay needs 600 lines for the joins, and knows no small picture. |
| | **One `Feed` for each page that looks back** | Chosen. Both pages then share the player, and a decoder goes from the keepers' seconds into the viewer's own with no join. |

The player asks `Past` in `past/seconds.js` for the keyframe before a moment, and then for each next second. That picks among *holders*, each of which lists seconds and gives their segments.
There are two: the viewer's store and the keepers. Another viewer or a server would be a third.

A page asks the keepers nothing until its user touches the timeline or wants a second that the store lacks, because a keeper serves only 32 pages.
Nothing in the stream says when the show began, so until then the timeline starts at the earliest of the store, the markers and the announced start.

## What each change gains

These were measured on 32 cores with a load of over 100, so they are upper bounds. The stream had a keyframe every 2 s.

| From the press to the frame, in `TestPagesGoBackAndReturnInEveryBrowser` | Going back | Returning |
| --- | --- | --- |
| The program's page, in Chromium and in Firefox | 51 to 168 ms, and 101 to 258 ms | 131 to 439 ms, and 243 to 462 ms |
| The site, in Chromium and in Firefox | 101 to 629 ms, and 86 to 1,013 ms | 101 to 162 ms, and 181 to 296 ms |

Later runs were worse. With the race detector, going back took up to 0.9 s and returning up to 1.7 s. At a load of 300, going back took up to 2.2 s, and three of the four cases failed for want of a live picture.
With keyframes 8 s apart, at a load of 200, going back took 0.8 to 3.6 s, since the decoder must get through all that lies before the moment. No quiet machine has been measured.

- The site's node keeps the chunks since a recent keyframe, and gives them to the decoder that returns. Otherwise a return would wait for the next keyframe, which with OBS's default is up to 8 s away.
- The timeline's code, 22 kB, loads after the first picture. What must come before it, with the rest of this release, took the download from 789,800 to 802,642 bytes.
  Leaving the program's styles and sentences out of the site brought that to 789,213.
- Over 17 minutes at 2 Mbps, the site's storage levelled off at 218 MB, its WebAssembly at 18.9 MB, and the page's heap stayed between 3 and 16 MB.
- A program with a page open took 1 to 3 MB more than one of the sixth release beside it. One reading in nine was 10 MB more, just after a return on the starved machine.

## Wrong guesses

- A chunk's number was to tell how long the show has run. An epoch begins at a random place.
- While its page looked back, a program made no live segments. At the return it made them all at once, and kept the old ones for a player that might still ask.
  That added 6 to 9 MB for half a minute. The page now asks for the playlist every 4 s.
- The site was to keep only the sentences that its scripts spell out. That dropped two that are put together from parts, so it now drops sentences only from the program's sections.
- A full storage refuses several writes at once, and each of them shrank the store by a fifth.
- The page's loader was made to recover any script that fails, so that it would cover `guard.js`. It then reloaded a playing page when the gateway's player failed to download.

## Old and restricted browsers

A page waited for ever if one call was missing or threw. A list of calls would always lack one, so there are three layers. `guard.js` adds the five functions that the pages use and that browsers of 2021 lack.
Storage, the clipboard, workers and WebRTC are tried, and not just looked for. Any other error before the page has started goes to `fallback.js`, which is in the syntax of 2009, names the error, and plays the gateway.
