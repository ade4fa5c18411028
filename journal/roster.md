# The handshakes of a million viewers

## The problem

At the peak of `crowd --scale 5`, 10,000 viewers arrive in a second, and nearly all are browsers. The link names 16 of the 100 servers, and a third of all fail.
A count of every handshake by its cause, in `crowd-small` and in the first 90 s of `crowd --scale 0.25` at e31b68fb, gave this arithmetic.

| At a million | Needed | Possible |
| --- | --- | --- |
| Handshakes at the link's servers: at least 4.6 for each joiner. One is its first question, one its directory, and the rest are introductions, moves and later visits. | 44,000 a second | 22,000, at eleven servers with eight cores |
| Handshakes at the origin: 0.25 for each joiner | 2,400 a second | About 200, within 6 Mbps of control traffic |
| Orphans when 33 servers vanish | 76,000 | The refuge was only at the link's servers, with 4,700 slots |

A refused browser also repeats its call five times a second for 6 s, with 640 bytes each time. So 76,000 orphans that call the origin would send it 2 Gbps.

## The options

| Option | Verdict |
| --- | --- |
| Name more servers in the link | A link holds 32, and is printed before the day. |
| The link's servers only refer joiners to others | Not built. It adds a handshake of 0.7 s to every join. |
| The bulletin carries the list of servers | Not built. It has 200 bytes, and the list takes 600. |
| **The link's server answers the first questions, and names four servers for all later ones** | Chosen. The joiner must connect to its directory anyway, so the first of the four costs nothing more. |

## How it was measured

A run of a million costs too much to debug with, so three smaller ones each have one of its pressures. All are `crowd-small` with a steeper timeline.

- **Many servers:** 16,000 viewers and 24 servers, with five in the link. A patch that is not committed scales the handshake limits and the guests down, and the audience that viewers hear of up.
- **Large servers:** 32,000 viewers, and six servers of 534 Mbps.
- **One desk:** the first 44 s of that, with one server in the link, which gets 600 joiners a second.

Every figure is from one run. Half a point of loss and half a second of the first picture's p99 are chance. Most changes were measured in groups, and other work landed between runs.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| The roster and all that follows | Many servers | Not run | 1.6 handshakes at the link for each joiner. The origin has 4 a second and 1.0 Mbps of control traffic. 0.01% dark, p99 6.15 s. |
| A browser gives up its other calls once one is answered. The link's limit also rose by a seventh. | Many servers | 3.0% dark. Each joiner made six calls, and the link's servers never caught up. | 0.33% dark, and no refusals before the failure |
| More guests at each introducer, spare openings go up the small tree, and no trials for joiners without a picture | Large servers | 67.8% lost, and 1,400 tries for an introducer in a second | 65.3%, and 450 |
| A refuge of 8% in place of 15%, with slightly more spare slots | `crowd-small`, seed 2 | 64.2% lost | 63.5%, and 64.0% a few commits later |
| An orphan does not ask its silent parent, and asks the link's servers if it has under four of its own | `big-server-lost` | 1.3% dark | 0.009% |
| A desk awaits 256 answers, and not 12 | One desk | 170 joiners in 10 s had to ask a second server, p99 5.2 s | 48, and 4.9 s |
| A spare share of 10% in place of 8% | `crowd-small`, seeds 1 to 3 | p99 5.99, 5.40 and 5.73 s, with one `lost-to-joiner` | 5.12, 5.48 and 5.13 s, with none |

These were not measured by themselves: passing on the largest batches first, overbooking spent permits, three dials at once, fewer searches for a standby, and vacating open hosts.
The last probably costs 0.4 in mean depth.

## Wrong guesses

- Fewer free small slots seemed a cheap way to more full ones. Seed 2 lost 63.7% with a spare share of 5%, but its p99 was 7.4 s. With less kept at open hosts too, it was 13 s.
  A slot takes about 3 s to be offered and dialled, and moves take as many slots as joins do.
- Giving orphans two permits emptied the desks, because a permit counts as used when it is handed out. The p99 of seed 2 rose to 23 s, beside 600 free slots.
- Introductions seemed best left to homes, to spare the servers. But a relay then needed fifteen tries to find one, and offered no slot meanwhile.
- Free full slots seemed stranded below full summaries. Sending them up the small tree left them at about a tenth of all at 32,000 viewers.
  In `crowd-small`, moves take most free slots before an opening's waiter arrives. The rule was kept for larger trees, by arithmetic alone.

## What is left

- With only 1.3 handshakes for each joiner, the link's servers stayed overloaded, and the median first picture took 4.2 s. A million viewers have 2.3 with eight cores a server, and 1.15 with four.
- The first rush still outruns the reserve. In the steep runs, a fifth of the first ten seconds' joiners waited over 6 s.
- Slots behind symmetric NATs stay unused. They could add about 1.2 points, but each such relay needs a full slot at an open host, and those are the scarcest.
- The roster has only IPv4 addresses, so viewers without IPv4 still use the link's servers for everything.
