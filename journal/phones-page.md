# Phones that relay: the page

The tree's half is in its own entry. This one is about consent, the carrier, the processor and the operator's switch. No real phone was run.
Every measurement here was taken on a 32-core machine whose load average was 80 to 165, so times are up to twice those of [a quiet one](browser-cost.md).

## Where the rules live

The rules are one Go package, `internal/tree/consent`, which the page's node and the simulator both run. The scripts only read the browser and draw the verdict.
The other choice was JavaScript, with a copy in the simulator. That shows the notice a second sooner, but two copies of a rule about somebody's money would drift apart. The node's first status comes before its first connection, so the notice is still there in time.

## A yes belongs to a network

An iPhone tells nothing of a move from Wi-Fi to mobile data, so a yes that is simply remembered would spend mobile data the next morning.

| Option | Why not |
| --- | --- |
| A yes lasts until the page is closed | It goes on after the user has walked out of the door, and asks again at each reload. |
| It lasts until the page is hidden | It asks again after each glance at a message, and still misses the door. |
| **It lasts while the public address stays** (the /64 in IPv6) | Taken. The tree learns that address anyway. A VPN hides the move, and then only the 2 GB limit is left. |

A missing battery counts like a missing connection: the page asks. Chromium has no battery on plain http.
Another site can put its frame off the screen, where nobody sees the notice, so a phone in a frame counts as hidden until the notice has been in view once.

## An iPhone could not have relayed at all

The plan was to ask iPhones. But a relay sends RTP, from frames that only Chromium and Firefox were known to make, so a yes would have changed nothing.

- **Paced tracks, as in Firefox.** They need a running AudioContext and eight Opus encoders for each connection, in a browser that cannot be tried here. Not built.
- **The data channel,** on which such a browser already sends its acks. It needed one condition in the carrier, and works in a Chromium without its frame generator. It slows down under loss, which matters less for a relay that feeds only leaves. Taken, for phones only.

A phone that can do neither is not asked.

## The processor

A page's node times its own turns. With no limit, and six programs that wanted a 2 Mbps stream, `tools/pagebench -speed` gave:

| The browser runs for | Busy as a leaf | Children taken | Copies sent | Busy then |
| --- | --- | --- | --- | --- |
| All the time | 0.18 | 6 | 6.0 | 0.6 |
| Half | 0.25 | 4 | 3.4 | 0.7 |
| 30% | 0.39 | 2 | 1.9 | 0.65 |
| 15% | 0.55 | 1 | 0.6 | 0.7 |
| All, and then a quarter | 0.15 | 6, and it kept them | about 2 | 0.7 |

So the node saturates at 0.65 to 0.7, since the browser needs the rest of the thread, and watching costs about as much as two copies. That lets a leaf predict its limit before it has starved anybody. A program's rule cannot: it ignores loads under 0.2, and takes all of a load for the children's.

1. **Wrong guess: take children up to 0.4, and shed from 0.55.** A page that could feed six took two. The load alone does not tell a busy page from a starving one: it was fine at 0.6, and starving at 0.65.
2. **Take up to 0.6, and shed only when children fall behind.** The same pages took five, and two at 30%. But a page that was slowed later named the right limit, and kept its children all the same.
   The tree feeds a child that must go from whatever the line has to spare, and the line had plenty. Three children were then 5 to 19 s behind for the 40 s of the test.
3. **Close the connection of such a child when its time is up.** The page then shed them all, one by one, because the last one's catching up kept it busy and behind.
4. **Shed only while the children together get a quarter of a copy less than their due.** A page that is slowed to about two copies now goes from four children to one or two, who catch up. The limit rises again by one copy in 10 s.
5. **Wait until they have starved for 2 s.** In a model, one stall of half a second made a page with six children shed two. It now keeps as many as it fed during those 2 s, so a page that stays slow starves its children no longer than before.
6. **Drop the quarter of a copy.** It left a band in which children fell behind for good: in the model, a page with time for 1.8 copies starved two children for the whole minute, and now sheds one within 6 s.

The browser test of this, `TestAPageThatSlowsDownShedsTheChildrenThatItStarves`, failed now and then beside other tests. I had guessed that its slowdown of 4 ms for each datagram leaves two copies on any machine. It does not.
At a load of 70 to 100 on 32 cores, 8 of 13 runs failed. In three, the page took fewer than four children before it was slowed. In four, it was busy for 0.3 to 0.6 of the time with no child at all, so it rightly kept none.
In one, it had time for little more than one copy, and its child made up under 0.1 s in each second. The test measures the page's processor time, so it now runs with the tests that need a quiet machine, with the same limits.
Those runs went on, and 13 of 20 failed in all: four before the slowdown, five with no child kept, and four with one child that was still 3 to 5.5 s behind. The first nine are the machine's doing. The last four are also the page's: at 90% busy it keeps a child that gets its due and little more, and so stays late. No test on a quiet machine is sure to show that.

**Still slow:** from the slowdown until the others have left, 6 to 10 s pass, in which the child that stays also falls 5 s behind. A child that must go has an equal share of the page's time until then. Serving those who stay first is untried.

## The operator's switch

It is a decision like the title, so the log, the other origin and the flag's rules came for free. It reaches pages in the signed notes, and adds no byte while it is not used. A bit in the bulletin would be a second faster, but needs a change of the wire for everybody.
The counts of what phones give ride on the count of people, only where a phone has given something. They are by the phones' own word.

## What a relaying page costs

`tools/pagebench -wifi told -children 4 -decode=false`, at 2 Mbps, twice, with all five browsers running side by side. The load average was 65 to 75. Each figure is for the last 19 s.

| Page | Children | Sent, Mbps | Cores | For each copy sent |
| --- | --- | --- | --- | --- |
| A leaf | 0 | 0.01 | 0.16, 0.17 | |
| RTP, as built | 3 | 6.1, 6.1 | 0.46, 0.49 | 0.10 |
| RTP, with timers of at least 10 ms | 3 | 6.3, 6.3 | 0.46, 0.48 | 0.10 |
| Data channels | 2, 3 | 4.1, 6.2 | 0.50, 0.62 | 0.15 to 0.17 |
| Data channels, with 1% loss | 2, 1 | 4.7, 3.8 | 0.55, 0.57 | 0.17 to 0.22 |

A child takes 2.05 Mbps of the node's datagrams, which is 0.92 GB an hour, before RTP and IP add their headers. So four children reach the 2 GB question in about half an hour.

**A child's cost was not halved.** A bare page sends a third more cheaply on a data channel, so I expected a gain there. But our channel passes through the page's own thread, and costs half as much again. Fewer timers gained nothing, and that one line is not committed.
What is left untried is a data channel that is handed to the Worker, and sealing by the browser. [The earlier profile](browser-cost.md) says that half of a child is the browser's own threads, so neither could halve it alone.

## The plan

`umbra plan` gives each willing phone the computers' uploads, up to four copies, and counts 90% of that. No phone feeds a relay, so relays must share the other slots, and what they leave is all that viewers behind symmetric NATs can get. Without that last rule the sixth row was planned at 470.

| Crowd, on one seed | Planned at full quality | Simulated |
| --- | --- | --- |
| 700, 75% phones, 60% of them on Wi-Fi | 556 | 571 |
| 20% on Wi-Fi | 404 | 437 |
| 92% phones | 413 | 379 |
| Only phones, 80% on Wi-Fi | 266 | 250 |
| No small picture | 398 | 372 |
| 500, with uploads of 2 to 10 Mbps | 443 | 432 |

All are within five points, and within the printed ranges.

## The lab has not confirmed the simulator yet

`scenarios/wifi-lab.toml` has 30 real pages. The simulator loses 28 to 38% of its full picture, by seed and commit. Four runs in the lab all got only 5 or 6 cores, and the lab called each one overloaded.
In the least bad, 23 pages relayed, none used mobile data, and no admitted viewer lost a second, but 65% were not at full quality, against 31%. Pages with the upload for four children had two. Their processors' limits are the likely cause, but the trace did not show those yet. It does now.
The other three lost 94 to 98%. The comparison needs a quiet machine.

A phone that cannot tell, and whose user has said yes, sent 1 to 17 kB over mobile data before it heard of its new address: in two of six simulated seeds, and in one run of the lab. No page can know sooner.

## What a second look found

- **Upload probes went on over mobile data.** The measure counted only the stream, so it showed nothing. With probes counted, two phones that had told of their move sent 2.0 MB, and six sent 3.7 MB. A node with no slots counts as fully loaded, so it kept testing for more upload. Every reason not to relay now forbids probes, except being hidden.
- **The first reason hid the others.** A phone that was handing over after a no, or on a low battery, went on for up to 6 s on another network.
- **Only the origin was believed about a new address.** If it did not answer, a yes held on. A peer's word now pauses the phone, and the origin's ends the yes or confirms it.
- **Tabs knew nothing of each other.** A no in one left the other relaying, and each had its own 2 GB.
- **The page judged twice a second, and the simulator in every turn.** So a phone that had the operator's no in hand still offered its slots for a moment. The page now judges in every turn too.
- **Two copies of a tab could return with one key,** if the tab was duplicated while it showed another page. Each then took the other's place about twice a second, with no end. What a tab stores now has a mark that only one copy can use.
- **A page's own start looks like a slow processor.** On a busy machine its limit was 0 when its upload had just been measured, and 8 only 3.5 s later. A computer that goes below a phone in that time has no slots for good, so it now stays away from phones for its first 10 s.
