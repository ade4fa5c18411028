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
the entry, which takes 40 lines in `internal/archive/archived`. The list of the show is unsigned, and only says what to ask for. So a keeper can leave
seconds out, as it can in any list, but cannot change or reorder them.

The cost is that a chunk which the front does not hold crosses two uplinks. Every answer that names keepers draws them at random, so browsers spread over all
the keepers, and not only over those in the link. The page uses three at once, because one SCTP association under loss carries less than the stream.
