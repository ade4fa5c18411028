# The small picture's tree

## The problem

In `crowd-small`, three quarters of 8,000 viewers are on phones, and the upload allows the full picture for at most 40% of the seconds.
The rest had no picture at all: 67% of the owed seconds were dark. Much upload lay idle in pieces smaller than one slot.
[Making the small picture](small-picture-source.md) is about the source. This entry is about how it travels.

## What is decided

| Question | Choice | The other options |
| --- | --- | --- |
| Where does it travel? | In a second tree, run by the same state machine. | Both pictures in one tree make every inner link 15% dearer. Thinning at relays needs separately signed layers. Neither was built. |
| Who signs it? | The broadcast's key, under domains of its own, for slices, chunks, bulletins and the time alike. | A key of its own needs a certificate that every joiner must fetch and both origins must share, and protects nothing more, since one machine holds both keys. |
| How does a datagram name its tree? | A plain one by its first byte, a sealed one by the top bit of its lane's name. No datagram grows. | A field in `Ask` alone would leave each answer to be shown to both nodes. A second port would need each volunteer to open it. |
| Who passes introductions on? | The node that has the connection, the full one first. | Naming the picture fails, because the browser's carrier and the WebRTC server make these messages themselves. |
| How does a viewer learn of it? | From a flag in the signed bulletin, which a queued joiner gets. | Asking blindly would cost each browser handshakes in broadcasts that have no small picture. |
| Who numbers it? | Nobody. `slicer.Mirror` copies the run, epoch, numbers, idleness and end from the full picture, and the small root exists only while its origin acts. | A second slicer would repeat every rule of restarts and takeovers, and could disagree with the first. |
| Where do the drivers differ? | Nowhere. Package `pictures` makes one `tree.Node` of the two, and the program, the tab and the simulator each drive that. | |

**The small picture runs about a second behind.** It is encoded after the full chunk has ended, in 0.4 s, and signed over 0.7 s so that relays do not see a burst.
[When a viewer changes picture](changing-picture.md) says how that second is covered.

**A missing full chunk is still a gap.** The full picture's records are passed on whole. The small picture's are passed on only for numbers that the full one has not reached.

## Whose upload carries it

[One upload for both pictures](small-room.md) has the present design. At first the upload was split statically. The origin gave a quarter, and a server half. Any other viewer gave nine tenths of what makes no
whole slot, and joined the small tree to relay it if that is 800 kbps or more. Each row is one run of `crowd-small` on seed 1, with the code of ec5e3327 on top of aceefba6.
The middle rows use `--tune SmallOfRemainder=0` and `--tune SmallAtServers=0`.

| Besides the origin | Not at full quality | Dark | `lost-to-joiner`, full and small |
| --- | --- | --- | --- |
| No small picture | 66.0% | 66.0% | 9 |
| A fixed split at servers | 69.4% | 55.9% | 12 and 18 |
| Every peer's remainder | 67.5% | 60.3% | 14 and 30 |
| Both | 69.2% | 41.9% | 3 and 247 |

The arithmetic said that the remainders alone would leave nobody dark. That was a wrong guess: each half gains little, and together they gain more than the sum.
The likely reason is that most remainders are in browsers, which need an open peer in the same tree to introduce them. That was not traced.
The target was 0.1% dark, and promise 4 did not hold for the small picture in this crowd.

With plenty of room, in `totality`, nothing is lost and the lag's p99 is 1.37 s. But the overhead is 17%, because peers join the small tree to relay it for nobody.

Sixty random fault schedules with added phones, half of them with a backup origin, lost 7.1% of the seconds without the small picture. With it they lost 8.1%, and 2.4% were dark (f9932e42).
They showed that holding back any but a viewer's first full chunks breaks promise 2. With that put right, they had no violation (b34f1187).

## Why a long queue stops a tree from growing

This was traced in the full picture's tree at 82dac001, on one seed. The small tree has the same rules, and also leaves over a quarter of its slots free beside its queue.

**In `crowd-small` the first guess was wrong.** Those who bring room do not wait with the rest: all that others can reach are in the tree. Telling each its upload,
or lifting the origin's limit on handshakes, changed nothing. Instead 737 of 3,378 slots stood free, mostly at browsers, beside 2,700 queued phones that could have used them.
In a shortage only the origin hands out permits, and the number that it asks for does not grow with its queue. It held about 150 permits for 630 free slots. It doubted 100 more,
and kept 80 of its own for viewers in need. Adding the queue's length to its demand raised the room used from 0.55 to 0.59 over the first 90 s. Ignoring the queue's order added nothing.
Another 300 slots are behind symmetric NATs, and never get in.

**At five times the size the guess is right.** A browser measures its upload, and so can skip the queue, only once it has had a whole answer. The origin accepted 200 handshakes a second of up to 50,000 tries,
from phones and relays alike. After 60 s, 424 of the 1,472 reachable tabs with a slot to give were still queued, and 345 of them had never been measured. With no limit on handshakes, 69 were queued, and the room used rose from 0.46 to 0.53.
But the origin then sent 14 Mbps of control traffic and left most questions unanswered, so it counted a queue of about 90 among thousands. It counts only those whom it has answered.

Both have one cure: the queue must not ask the origin, and any entry peer must be able to measure and admit a joiner. [The waitlist](waitlist.md) does that.
