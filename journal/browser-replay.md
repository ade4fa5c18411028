# The replay in a browser

## The problem

The replay must play in the page that needs no install, verified, with the origin gone. The archive speaks QUIC, which a page cannot. Its client
needs quic-go and a CBOR library, and the page had about 100 kB to spare.

## Options

| Design | Verdict |
| --- | --- |
| The archive's client in the browser, over data channels | Too large. Each chunk also has its own eight holders, so it would need a new WebRTC connection about every second. Not built. |
| A keeper's `/archive/replay` behind a web server | It needs a server with a certificate, and the browser verifies nothing. Not built. |
| **A few keepers as fronts, each over one reliable data channel** | Chosen |

A front fetches a chunk as it would for its own page, and sends it with its signed catalogue entry. The browser needs only the signature and four fields of
the entry, which takes 40 lines in `internal/archive/archived`.

The cost is that a chunk which the front does not hold crosses two uplinks. Every answer that names keepers draws them at random, so browsers spread over all
the keepers, and not only over those in the link. The page uses three at once, because one SCTP association under loss carries less than the stream.

## The list of the show

At first the page played one keeper's unsigned list, and showed that keeper's own sentence about what it was complete for. So one keeper could shorten the show and call it complete,
and an honest keeper's "may be short" was not shown at all.

| Design | Bytes for three hours | Verdict |
| --- | --- | --- |
| Every signed entry, as a program reads them | About 4 MB, and 10,800 signatures | Not built. It would delay the picture by many seconds, and cost the keeper 16 s of show for each visitor. |
| The union of three unsigned lists | 5 kB each, gzipped | Not built. `Show` stays with one run, so a keeper that made up a run could push the true chunks out. |
| **The union of three lists, with the signed entries at the two ends of each stretch** | 33 kB each, and two signatures for a show with no hole | Chosen |

The sizes are computed. The checkpoints, the coverage and the choice of one show moved to `archived`, so programs and browsers run the same code. As for a program,
a keeper's heads are its own claim: if it lies and the other two are behind, the show is short without a warning. Times inside a stretch are not signed either. They only place the chunks on the seek bar, and the middle one of three is used.

With 1% loss the replay stalled three times in 30 s in two of three trials. Asking four keepers for eight chunks at once, in place of three for four, gave three or four stalls in every trial, and was not kept.
