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
At 32825817, with the four cases run one at a time at a load of about 200, all 16 moves back took 43 to 296 ms, and all 12 returns 50 to 439 ms.

- The site's node keeps the chunks since a recent keyframe, and gives them to the decoder that returns. Otherwise a return would wait for the next keyframe, which with OBS's default is up to 8 s away.
- The timeline's code, 22 kB, loads after the first picture. What must come before it, with the rest of this release, took the download from 789,800 to 802,642 bytes.
  Leaving the program's styles and sentences out of the site brought that to 789,213.
- Over 17 minutes at 2 Mbps, the site's storage levelled off at 218 MB, its WebAssembly at 18.9 MB, and the page's heap stayed between 3 and 16 MB.
- A program with a page open took 1 to 3 MB more than one of the sixth release beside it. One reading in nine was 10 MB more, just after a return on the starved machine.

## Memory over an hour

These ran at 32825817 with a stream of 2 Mbps, at a load of 50 to 220. Each figure is for five minutes.

`tools/pagebench -trials 1 -hold 62m` kept the site's page live in Chromium, with its store filling and then turning over. It did not go back.

| The page, least and most | Minutes 5 to 10 | Minutes 55 to 60 |
| --- | --- | --- |
| Private memory of the renderers | 131 to 145 MB | 136 to 147 MB |
| WebAssembly | 17.8 to 18.4 MB | 18.4 MB |
| The page's heap | 4.0 to 14.9 MB | 4.3 to 14.0 MB |

The renderers' least reading wandered between 130 and 137 MB, so a rise of a few MB an hour cannot be ruled out.

For the programs, a script made the page's requests. It fetched each live segment, and where the table says so, 30 old seconds every five minutes. The figure is the median of `RssAnon`.

| A program | Minutes 5 to 10 | Minutes 55 to 60 |
| --- | --- | --- |
| dbc555d6, with a page that stays live | 25.5 MB | 25.8 MB |
| 32825817 beside it, the same | 26.8 MB | 27.2 MB |
| 32825817 beside it, with a page that goes back | 26.2 MB | 27.3 MB |
| A leaf in the benchmark's tree, with such a page | 30.6 MB | 30.7 MB |
| A leaf there with no page | 12.5 MB | 12.6 MB |

## The first picture

It was to come no later than before. The timeline's code loads after it, but the node that fetches and passes on the past does not. With all else since the sixth release, the download before the picture grew from 783 to 841 kB.
`tools/pagebench` ran dbc555d6 and 32825817 in turn, three times each on each line, at a load of 90 to 170.

| Download | dbc555d6: loaded, and moving | 32825817 |
| --- | --- | --- |
| 0.7 Mbps, six trials | 9.64 to 9.72 s, and 11.26 to 11.59 s | 10.33 to 10.46 s, and 12.09 to 12.29 s |
| 4 Mbps, seven trials | 2.02 to 2.21 s, and 3.58 to 4.84 s | 2.14 to 2.38 s, and 3.72 to 4.52 s |

On the slow line the picture is 0.7 s later, which is what 58 kB take, and it now misses the target of 12 s. On 4 Mbps they take 0.12 s, which the spread hides. The old build's three worst trials there were one hop higher, and waited 1.7 s for their first chunk.
[What was tried](fast-start.md) to shrink the download still applies: a function can be left to `rest.bin` only if no watching page ever enters it, and any page may be asked for the past. TestThePageStartsWithOnlyWhatWatchingNeeds has the growth as an expected failure.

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
