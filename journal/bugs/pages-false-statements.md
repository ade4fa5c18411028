# Things that the pages said or did wrongly

An outside test of the pages saw each of these in a browser. The tests are in `e2e/page_words_test.go`, unless one is named.

| What showed | Cause | Fix |
| --- | --- | --- |
| "The stream arrives too slowly" after an origin's restart | The outage counted as slow arrival | The time counts from when the stream comes again. TestAViewerDoesNotBlameItsDownloadWhenTheOriginReturns |
| "A moment was lost" after a visit to the replay | The time away is a gap in the record | The note needs a picture before the gap |
| "No keeper answers" at a marker with nothing archived | 0 of 0 seconds counted as all unavailable | The empty show has its own words |
| A frame lost `?lang=es` at its links | The page relied on storage, which a frame may lack | The links keep the language |
| "Paused" after a frozen tab | Chromium pauses the video, which passed for the user's pause | It plays again when the tab resumes |
| A pause ended when umbra restarted | A failed picture never counted as paused | It does, unless the decoder has failed |
| Space switched relaying back on | A clicked button kept the focus | It keeps it only for the keyboard |
| 0.3 Mbps advised for 0.25 | Rounding | The stream's rate is shown as it is |
| A refused rate stayed in its field | The field was set only at a change | It is reset after each request |
| "The replay skips 15 seconds" stayed | Nothing asked again | Both replays ask every 15 s, and take what has returned |
| An empty page after a withdrawal | The offset was past the end | The list goes to its last page |

**Cost.** A replay that lacks seconds asks the keepers again every 15 s.
