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

## A keeper that has missed an end

Each keeper left the seconds from off air out of its own list, but the page took the union. So one keeper that had missed the end, or a withdrawal, brought them back. A program joins the records first, and judges afterwards.

| Design | Verdict |
| --- | --- |
| The page reads the decisions, and runs the programs' judgment | Not built. That goes by every chunk's signed record and by the whole show's clocks. A list has the records of a stretch's ends only, and a long show comes in blocks. |
| Go by the majority, or by the list with the furthest heads | Not built. Two outdated keepers outvote the one that knows, and heads are unsigned, so any liar could hide the show. |
| Drop every list that lacks a signed decision which another shows | Not built. An ordinary end would void all the blocks that an open page has, and restart its picture. |
| A keeper names the chunks that it leaves out | Not built. In a split, the keeper that has the end may lack the other side's chunks, so it cannot name them. |
| **A keeper shows its last signed decisions, and the ranges that it keeps** | Chosen. For each decision, some keeper that has it must keep a chunk. |

The judgment stays in one place, `client.Select`, which keepers run. A list is unchanged until there is an end or a withdrawal. It then grows by one record for each log that has one, and by 32 bytes for each unbroken range.
The ruling follows the list as a value of its own, which earlier pages pass over. The first download was 839,700 bytes before and 839,651 after, so the change is lost in the noise of packing.

A liar that shows a record which the others lack can hide chunks until they have it. The page therefore says that the show may be short unless two keepers have every decision, and asks further ones.
A liar can also claim a record and keep the chunks, as it always could. Only a page that judged for itself would see that.

A page with a complete list asked for no other until it had played it all. It now asks every two minutes, the pace at which it already asks for the title. A page that plays a web host's copy does not.
The player also moved only forward when its list changed. With 40 s taken out before the playhead, it would have skipped 40 s that were on air, so it now moves back.

## Loss

With 1% loss the replay stalled three times in 30 s in two of three trials. Asking four keepers for eight chunks at once, in place of three for four, gave three or four stalls in every trial, and was not kept.
