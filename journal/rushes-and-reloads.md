# Rushes and reloads

Four scenarios failed in a full tree of 4,000 viewers, three quarters of them on phones. These are their figures before this work, on seed 1.

| Scenario | What went wrong |
| --- | --- |
| `audience-triples` | First picture p99 was 24.4 s, and 5.0% of the worst 10 s was dark. |
| `phone-alert` | The watchers' median lag was 3.2 s, they lost 5,351 seconds, and there were 45 violations. |
| `everybody-reloads` | 99% lost their place, and 31% of the worst 10 s was dark. |
| `origin-returns` | The origin spent 22.6 Mbps on messages. |

The machine was short of processor time, so every figure is one run on seed 1, and most trials were cut off at about 80 s. "Half" means half the viewers, with four servers of 50 Mbps.
Other work landed between the runs. Where a row has several changes, they were not run apart.

## Where they stand

These are whole runs at full size. [Later ones](full-size.md) have several seeds.

| Scenario | Commit | Figures | Limits missed | `lost-to-joiner` |
| --- | --- | --- | --- | --- |
| `origin-returns` | Just before 3949182a | Messages took 4.7 Mbps, and all were back in 8.3 s. | None | 1 |
| `audience-triples` | 3949182a | First picture p99 was 12.5 s, and 0.84% of the worst 10 s was dark. | The first, which is 10 s | 3 |
| `phone-alert` | Just before 3949182a | The median lag was 1.8 s, 11% was dark, and messages took 3.6 Mbps. Watchers lost 1,114 seconds. | Lost after admission is 0.3% for 0.1%, and dark after admission 0.02% for 0.01%. | Most of 14 violations |
| `everybody-reloads` | 3949182a | 56% lost their place, 13% of the worst 10 s was dark, and first picture p99 was 22 s. | All three | 7 |

The two runs from before 3949182a also had `need-refused`, which that commit mended.
Every run has a `lost-to-joiner` before its rush or fault, as it had before this work. The one that I traced was a viewer on TCP, which fell behind under one server after another.

## A stampede runs out of handshakes before it runs out of slots

I expected too few free slots. But 1,000 small slots stood free while ordinary phones waited 7 s. A patch that was not committed counted what happened to each request.
In the worst 3 s, servers refused 170,000 handshakes, and introducers at homes dropped half of all introductions. Three in four joiners that reached a relay found it full.
Each refusal leads to more dials, so the queue fed itself. Later, those behind strict NATs waited longest: 500 of the open hosts' 1,790 small slots had gone to viewers that had a choice.

| Change | Size | First picture p99 | Dark, worst 10 s |
| --- | --- | --- | --- |
| Only the origin's new budget | Full | 19.4 s | 5.1% |
| **All three changes below** | Full | 10.0 s | 0.21% |
| None | Half, with three servers | 26.0 s | 4.9% |
| The first two, with a pause for those who wait and fewer calls to the origin | Half | 18.6 s | 4.6% |
| **All three, as they landed** | Half | 9.1 s | 0.12% |
| That, and a busy server spends 80% of its spare upload on handshakes in place of 50% | Half | 11.5 s | 0.35% |

1. **Servers introduce, and prefer their own clients.** A joiner is connected to its server already, so a dial through it needs no handshake. A server no longer sheds clients as joiners come, passes on three times as many introductions, and draws such a permit eight times as often, where it was twice.
2. **Open hosts are left to strict NATs** while only those are short of room. A joiner then no longer asks for an open relay when it is late.
3. **In a stampede the reserve keeps room for 15 s of all joiners.** That is several times what they take. The point is that permits come in large batches, and are still good when the joiner arrives. This is the largest part of the gain.

The third also acts at the start of any ramp, until the audience is 25 s old. In `audience-triples` that left 6% fewer full places at 50 s, and 3% fewer at 58 s.
With the rules for those who wait and for reloads, the three cost `crowd-small --scale 0.4` 0.25 points of the full picture, and `wifi-crowd-small --scale 0.4` 0.7 points.
At that scale there are only two servers, and first picture p99 rose from 6.8 to 7.2 s and from 10.2 to 11.8 s. One run cannot tell that from chance.

## The origin's messages

A slot has 6% to spare, and the origin keeps 6% more. All that messages take beyond that makes the whole tree late. Handshakes could take 20%, and each picture's answers 7%.
An origin whose link names servers now gives them 2%, and 2.5% each. By itself, that took the peak of a return from 22.0 to 4.5 Mbps, and that of `audience-triples` from 4.3 to 3.2.

The old rule went by the size of the crowd, which an origin that has just started does not know. Going by the roster fails in the same way, since it is empty for the first seconds.
So the origin counts on its servers until others have reached it for 2.6 s and no server has.
At first that applied to any audience. It delayed 400 phones under an origin of 8 Mbps, since so few are assigned no servers, so it now needs 1,000 peers. The runs in this entry are from before that.

## Those who wait in the dark

Each answer with a permit leads to up to three dials, on the uplinks of those who watch. In `phone-alert`, a joiner was refused 68 times on average.
After 6 s, a joiner in a crowd now waits between questions for as long again as it has waited beyond that, up to 15 s.

**A mistake.** At first that applied whenever the joiner's own class was short. After a server failed in `wifi-crowd-small --scale 0.4`, strict NATs then waited up to 50 s beside slots that had been cleared for them, and the dark seconds rose from 322 to 1,359.
It now applies only while ordinary relays are short too.

The price is fairness: one who has just come asks more often than one who has waited. Only the origin's queue keeps an order, and a large crowd does not ask there.

Watchers still lose seconds, because small joiners take each whole slot that comes free, and an orphan of the full picture then finds none.
The commit a3257f7f, "Keep no slots for small joiners that the full picture's orphans need", cut the share while the full tree was down to its reserve, and the next one takes it back.
In half of `phone-alert`, losses after admission fell from 79 to 56 and the lag's p99 from 5.6 to 3.6 s, but the dark share rose from 13 to 20%. A milder cut may do better at full size.

## The operator's word

The reserve wants a free small slot for each person who is expected and has no picture yet. The word is a decision like the title, so it reaches the backup, the keepers and the disk with no new mechanism.

| Option | Why, or why not |
| --- | --- |
| Count on the upload that those people will bring | An alert brings none, and the operator cannot know the mix. Room is given back as they come, so little is wasted if they do bring some. Not built. |
| Subtract those whom the present growth would bring anyway | In `phone-alert`, the early ramp would then hide half the rush, and its slots would be gone for good. Not built. |
| **Keep room for all, from 10 minutes ahead** | At a sixth of `phone-alert`, dark seconds fell from 12% to none, and first picture p99 from 31 to 6.1 s. The share at full quality fell from 33 to 20%. |

## A reload

| Option | Why, or why not |
| --- | --- |
| A ticket from the parent, and a new key | The page's children could not find it again. Not built. |
| The page takes its slot back from whoever has it | That moves a viewer down. Not built. |
| **The page keeps its key, and the parent keeps the slot from joiners for 5 s** | The lane's handshake is the signature, so the place needs no new ticket. The origin's ticket keeps the turn in its queue. Orphans may use a kept slot, so it counts towards the reserve. |

The key is in the tab's storage only while the page is closed, because a duplicated tab copies that storage. A page that crashes therefore starts afresh. The simulator's `kill` stands for a reload whose goodbye is lost.
The turn in the waitlist is the viewer's own word, as it was before.

| `everybody-reloads` | Size | Lost their place | Dark, worst 10 s | First picture p99 |
| --- | --- | --- | --- | --- |
| Before | Full | 99% | 31% | 17.9 s |
| The page returns as an orphan | A third | 83% | 26% | 18.7 s |
| It no longer waits for its building's directory, and asks a server at once | A third | 59% | 11% | 18.8 s |
| With servers that introduce | Half | 74% | 16% | 21.8 s |
| **It books its old introducer, may adopt the child that took its slot, and servers answer more orphans** | Half | 48% | 6.4% | 20.0 s |
| That, and it fetches the last 2 s, and busy servers make more handshakes | Half | 47% | 6.6% | 20.0 s |

The limits are 20%, 5% and 8 s, and **they are not met.** Each wave takes a fifth of the relays away, so about half of all viewers lose an ancestor every 2 s.
A page whose parent is a program is usually back in 2.5 s. One whose parent is being reloaded needs a new slot, and those come from pages that are just starting.
Meanwhile orphans in need fill the servers, as they may, and a full server has only 3% of its upload for handshakes. Pages behind strict NATs then cannot reach the slots that were theirs, and they make up the p99.

Keeping those slots even from viewers in need was tried, and is in the last two rows. It broke the rule that a viewer in need gets any free slot, so it was taken out.

### Why the old parent says "full"

A probe followed each reloaded page. Of those whose old parent took them back, nine in ten played within 5 s. But programs refused half of their pages, 2 s after the reload began.
I guessed that orphans had taken those very slots. More often the relay was on credit for orphans of the full picture, which left the small one less than no room: one had 63 small children and room for 23.

Each cell has a sixth and then a third of the scenario, until 88 s.

| Design | Refused by a program, in the small picture | Lost their place | Dark, worst 10 s | First picture p99 |
| --- | --- | --- | --- | --- |
| Before | 82, 221 | 25%, 20% | 2.2%, 2.2% | 12 s, 16 s |
| A silent page's slot is kept from other leaves for 4 s | 69, 193 | 20%, 21% | 2.0%, 1.8% | 14 s, 14 s |
| **The page is fed on credit** (fd331f4b) | 23, 71 | 19%, 25% | 2.9%, 1.4% | 16 s, 14 s |

The second row also refused viewers in need beside free slots, 2 and 16 times, and was not committed. The third gives pages their old places, and at a third 91% had the small picture in 5 s, where 82% had.
**It does not move the scenario's figures beyond chance.** On credit, the full picture's first chunk often takes over 5 s. Most other failures are pages whose parent was reloaded within 3 s of them.

A child could wait for a parent that has said that it is reloading. That was not built: the scenario's pages send no goodbye, and the parent comes back without the seconds that the child lacks.

## UDP that is throttled

An earlier try sent viewers on slow lines to TCP, where they took the open relays' slots. Now a viewer tries TCP only after two tries that failed by loss with no queue, only while open relays have room, and for 25 s.
This was tested on a modelled line, and not behind a real firewall.

## `weak-first` is not mended

These are seeds 1 to 4, cut off at 95 s. The limits are 9 hops and 4 s.

| Change | Deepest | Join p99, s |
| --- | --- | --- |
| None | 11, 10, 8, 12 | 3.8, 3.8, 3.6, 3.9 |
| A joiner takes a branch's place only at the origin | 10, 10, 7, 11 | 6.4, 3.8, 3.8, 3.8 |
| It takes only a leaf's place from depth 5 down | 11, 10, 8, 12 | 3.8, 4.2, 3.6, 3.9 |
| It takes a place that is one level higher, in place of two | 9, 8, 11, 9 | 5.2, 4.5, 4.6, 3.8 |
| The highest permit goes first even while room is short | 10, 9, 11, 15 | 3.7, 3.8, 3.7, 6.4 |
| Relays from depth 7 down issue no permits | 8, 10, 8, 8 | 4.6, 3.8, 3.6, 3.8 |
| From depth 6 down | 8, 8, 10, 9 | 3.8, 3.9, 5.0, 5.8 |

Each trades depth for the wait. A bound on depth does best, but a fixed one would shut joiners out of a tree that has to be deep. One that lapses after a few seconds is worth a try.
