# Phones that relay

**The problem.** In `wifi-crowd-small`, 61% of the seconds were not at full quality, and `--upload` put two thirds of all upload idle on phones. The limit is 24%.
This entry is about the tree. [The page of a phone that relays](phones-page.md) has the rest.

All figures are simulated, and each is one run on seed 1 unless it says otherwise. Half a point, or three violations, is chance.
The machine allowed only a few runs at full size, so several changes were measured together. The tables say which.

## Feeding only leaves

An earlier trial knew from the scenario who is a leaf. The product must go by its measurement, which a joiner does not have yet.

| Option | Verdict |
| --- | --- |
| A phone refuses whoever has slots | Not built alone. Each refusal would cost a browser 2 s, and the viewer may measure its slots later. |
| A class of reach for relays | Not built. It would bring a reserve and a queue of its own, but it changes every summary, also in crowds without phones. |
| **Two feature bits, and no slots below a phone** | Chosen. `FeedsLeaves` and `Branch` do not go together in `nat.Compatible`, so every list of offers is filtered already. Whoever ends up below a phone has no slots, so a wrong guess costs upload and never makes a branch. |

Relays that are stuck below a phone are 0.5 to 0.8% of the viewers, and cost about 1.5 points. They were orphans in need, or measured low at first. They now [move out](#servers-knew-of-no-places).

**Used last.** A phone has slots only while the bulletin says that room is short. Its slots are left out of the usual ones by which the origin judges that, or the verdict would swing.

## What each change gains

| Change | Size | Not at full quality | Dark | Lost after admission | Violations |
| --- | --- | --- | --- | --- | --- |
| No phone relays | 0.4 | 63.1% | 0.03% | 111 | 0 |
| Phones feed leaves | 0.4 | 33.1% | 0.6% | 338 | 15 |
| And an introducer serves three times as many | 0.4 | 29.5% | 0.056% | 238 | 10 |
| The same | 1 | 25.5% | 0.004% | 291 | 3 |
| And the last five changes below, with that day's work on rushes and outages | 1 | 24.3% | 0.023% | 81 | 4 |
| And [the reserve for phones' orphans](#the-alert), with more of that work | 1 | 25.5% | 0.002% | 116 | 5 |
| The same on seed 2 | 1 | 29.9% | 0.004% | 221 | 2 |

That missed the limits on losses and on violations, and narrowly the one on switches on seed 1 (0.62) and on the first picture on seed 2 (6.2 s). [Why seed 2 lost more](#servers-knew-of-no-places) is below.

- **Introducers.** Slots without one fell from 2.2% of the viewers to 0.3%. A real handshake costs a program 1,640 bytes, so 120 kbps pay for one in 4 s even at the least share.
  The cap of 700, which is the processor's, stays. That is arithmetic on earlier measurements, and no real introducer was loaded with the new number.
- **A late child closed a phone to joiners.** That rule refused 637 of 2,766 joiners with a permit. The child had mostly gone without a word, or was only as late as its parent. Without those cases it refused 100 of 3,007.
- **Dead children.** Five in six go silently. A phone gives them up after 4 s, not 7, and relays issue the permit 2.5 s before a slot comes free.
- **Openings went to branches,** which come first on the waitlist and cannot use a phone. That spoilt 17% of them, and 4% once such viewers stayed off the list. With few waiters it gained nothing.
- **A leaf in need tries roomy phones first,** and of those the ones that its own servers introduce. Everybody had tried the same few highest places, each with one slot.
- **A phone that finds no place to relay in** waits as a leaf after 20 s. In `wifi-alert`, computers have too few slots for all the phones that could relay, and 9% of the crowd asked without end.

## Servers knew of no places

I logged every request and answer of seed 2 at full size. While 400 to 600 slots were free, two in five phones that could relay had no parent 20 s after they came.
Permits travel up the tree, and in a full crowd most of a server's children are leaves, so few reach it. Servers answered three in five of those phones with "queued".
The origin had the permits, but viewers stop asking it once they are over 8,000, and that happens in the middle of the rush. A smaller run cannot show this.

Orphans had the same trouble. Everybody heard of the same few high places, and a request without a permit succeeded one time in four to eight, against one in two with a permit.

| Option | Verdict |
| --- | --- |
| Relays go on asking the origin | Not built. At 200,000 viewers that is about 800 handshakes a second. |
| Servers fetch permits from the origin | Not built. Those would be seconds old, and already on their way to a leaf. |
| A waitlist for branches | Not built. A relay would wait for the small tree first, which takes over 4 s. |
| **A relay gives permits to its introducer** | Chosen, in c586a026. It renews that booking every 2 s anyway, and does so early when it gets a free slot or loses its last. The news is one hop old, and the asker is connected to the introducer already. |

Leaves that join do not get those permits, so the queue and the reserve stay the origin's.

| Change, each on top of the last | A fifth of the crowd, seeds 1 / 2: not at full quality | Lost after admission | Full size, seed 2: not at full quality | Lost after admission | Violations |
| --- | --- | --- | --- | --- | --- |
| Before | 24.5 / 25.7% | 58 / 11 | 29.9% | 221 | 2 |
| Relays leave phones, and branches leave open hosts | 24.5 / 24.7% | 49 / 41 | | | |
| A third of the reserve for phones' orphans (taken back) | 24.9 / 25.2% | 37 / 10 | | | |
| Leaves that must move get places by lot, and try those with a permit first | 24.1 / 25.4% | 51 / 0 | 31.2% | 19 | 0 |
| Introducers hand out permits | 22.9 / 22.2% | 136 / 7 | 24.4% | 188 | 1 |

**Seed 2 still misses the limit by 0.4 points,** and switches 0.68 times a minute, where the limit is 0.6. Its other limits are met, and 96% of the phones that could relay have a parent after 20 s.
Seeds 1 and 3 were not run at full size. Slots that are free on their way to a waiter are still 5% of the viewers, and leaves that could be below a phone hold a third or more of the servers' full slots.

The fifth has three servers of 60 Mbps and an origin of 20, and ends at 140 s. The fourth row had a third of that reserve in the fifth and half of it at full size.

- **The reserve for phones' orphans costs nothing here.** A slot stays free for about 5 s on its way to a waiter, and those slots alone are more than the reserve.
- **Relays leave phones** by asking for a computer's free slot. In a crowd of 36, 10 of 11 got out, where none did before. In the fifth it saved about 10 of 12 lost slots until a server failed, and little after that.
  Letting them climb by the slots that they would have gained nothing more, since they seldom outrank a computer's weakest child.
- **Passing the roomiest batches up first, and lifting openings while room is only short,** left 26.0% on the small picture at 115 s of the full run, against 24.9% without. I had guessed that the summaries were the bottleneck.
- **Moving the small picture's larger branches off the servers** took their permits away too. The share of joiners' requests that succeeded fell from 67% to 48%, so those branches stay.

## What is left

These are shares of the viewers at full size, in the earlier run that lost 24.3%.

| Without the full picture | | Slots that carry nothing | |
| --- | --- | --- | --- |
| Can reach only open hosts | 12.3% | Free on phones | 4.0% |
| Leaves that wait | 8.4% | Free on computers | 1.7% |
| Slow lines | 5.9% | In the line but not counted, as for RTP's bytes | 4.0% |
| Relays that are measuring or joining | 2.2% | Open hosts', for the small picture | 3.2% |

The first and third rows on the left are the floor of about 18%. A free slot stays so for about 5 s, on its way to the origin, to a waiter and through a browser's dial. Orphans live on those slots.
The limit on switches works against the limit on losses: nearly every joiner that gets the full picture switches once.

**Promise 4.** Over half of the violations come within 15 s of the servers' failure. In those that I traced, the viewer is a leaf that was late already. Its dials go through a dead introducer, a server takes it on credit and cannot feed it, and it has lost four seconds before a phone answers.
The others are losses of one to four seconds below a relay that had lately taken a joiner. They were not traced.

## The alert

These are runs of `wifi-alert` at half its size. It misses its limits on dark seconds and on the first picture.

| Change | Dark | Dark after a first picture | Lost after admission, on wide lines | Violations |
| --- | --- | --- | --- | --- |
| Before the last three changes above were complete | 4.4% | 0.030% | 604 | 28 |
| With those, and that day's work on rushes and outages | 4.5% | 0.010% | 458 | 27 |
| And a reserve of one slot for ten viewers below phones, and open hosts that refuse leaves in need | 3.5% | 0.004% | 255 | 242, mostly `need-refused` |

Nineteen in twenty of the dark can reach only open hosts. Those have the upload, but leaves that lost a phone take each slot that comes free: they held 26 of the servers' 88 slots, for 7 s each.
Refusing them gained one point, and is a plain breach of promise 4, so it was taken out again. It is in 635e2dbf, "Keep a reserve for the orphans of phones, and keep them off open hosts that others need". The reserve stayed, and was not measured alone.
A relay sometimes refused a viewer in need beside two free slots. I had guessed at a stale count. In fact a trial that had had its time was counted twice, once for the joiner and once for the child whose place it wanted.

**Branches held the servers' slots too.** An open host asked only subtrees of under 16 to move, and a joiner that took an orphan's place there made a new branch. It now asks all of up to 64 at once, and refuses such joiners.
At a quarter of the size, with three servers of 40 Mbps, the dark share has two states, and one run says little:

| Open hosts | Dark, in runs of several builds on seeds 1 to 3 | Mean |
| --- | --- | --- |
| As before | 6.1, 2.0, 4.4, 4.8 and 1.5% | 3.8% |
| Shed their branches | 3.0, 1.5, 4.3, 0.7, 4.9, 0.8, 1.0, 0.6 and 4.3% | 2.3% |

The last build left 1.0, 0.6 and 4.3% dark, with 2, 2 and 7 violations. The first had 10, 5 and 2. **The limits are still missed.**
In a bad run, orphans take each slot that a server frees, and cannot leave it because phones' slots go to the waitlist.
The next thing to try is a larger reserve of those slots while the small picture is full at open hosts. A standby among phones would need a handshake for each leaf about every 12 s, so it was not built.

**One carrier's address.** A queue at a server looks to a phone like one on its own line. If many at an address meet it together, they take turns as a crowded school does, and stay dark long after.
A sag of 4 s left 7 to 22% of the later seconds dark among 60 such phones, and none if each had its own address. That is open.

## Other crowds

These are a fifth of `wifi-crowd-small`, without its rush and its faults.

| Crowd | Not at full quality | Dark | Lost after admission | Violations |
| --- | --- | --- | --- | --- |
| 85% of the phones on mobile data, and none relays | 53.9% | 0 | 0 | 0 |
| The same, with those on Wi-Fi relaying | 42.0% | 0 | 0 | 0 |
| The usual mix. Two thirds of the first phones on Wi-Fi that are still there lock within 10 s. | 21.1% | 0 | 5 | 0 |
| Since introducers hand out permits, with three servers: 85% on mobile data | 42.0% | 0 | 0 | 0 |
| The same: two thirds lock within 10 s | 20.2% | 0.03% | 2 | 0 |

Without phones on Wi-Fi, only the introducers change anything. `crowd-small` at a fifth of its size lost 0.99 times as many seconds on two seeds, and had 1.01 times as many dark.
`schools` at half its size, `public` with 800 viewers and 16 random schedules played alike.

c586a026 changes crowds without such phones too. An eighth of `crowd-small`, with three servers of 32 Mbps, lost 60.6, 59.0 and 65.4% on three seeds, against 60.7, 57.2 and 64.2% before.
That point may be the room that open hosts now do give the small picture, and was not traced. 6 seconds were dark against 3, and none was lost after admission against 2.
With a tenth of it, whose only server fails, 1.1% were dark against 0.4% on one seed. A quarter of `schools` lost nothing either way, and 16 random schedules with servers lost 1 second after admission against 20.

## Wrong guesses

- I expected the waitlist to be the bottleneck throughout. In a crowd that does not grow, few are listed at all, and the loss is each joiner's first seconds.
- Calling on fewer phones for the small picture seemed likely to speed up the first picture. Its median fell from 2.9 to 2.7 s, but the p99 rose and the loss grew by 0.4 points.
