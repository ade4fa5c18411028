# A relay took a joiner while one of its children was late

**Found by** tracing eleven schedules of `umbra-lab random --lines` with `lost-to-joiner`, from the viewer's side and from its parent's.

**How it showed.** Viewers on satellite links and narrow lines stayed 4 to 6 s late for many seconds while joiners were let in beside them, and the next lost datagram or move cost them chunks.

**Causes, and fixes**

- The origin [holds joiners back](../late-viewers-first.md) only for a viewer that is getting later, or is 6 s late. That hold has a budget, and ends at 200 viewers. A relay now also keeps its own free slots from joiners without upload, while room is short and one of its children has been 2.2 s late in the last 5 s.
- A leaf [lent its time](../credit.md) up to 4.8 s on any line. On a long path it now keeps four times the excess of its round trip, for repairs and a move.

**Test.** The transcript `late-child-keeps-the-slot`. The rule for far leaves is shown only by the totals.

## Attempts

These are ten hard schedules with 12 seeds each. Five of them have poor lines, and in the others most of the loss is for lack of room. A difference of under 6 breaches is chance.

| Rules | With `lost-to-joiner` | Chunks lost in those five | In all ten | Played |
| --- | --- | --- | --- | --- |
| None | 18 | 280 | 7,839 | 195,062 |
| The origin holds joiners from 3.5 s, and a relay issues no permits with a child 3 s late | 15 | 233 | 7,923 | 188,513 |
| The same from 2.2 s, far leaves keep time, and a viewer gives up after 6.9 s in place of 6.5 s | 10 | 62 | 9,246 | 184,975 |
| The same, but the relay issues permits and refuses only joiners without upload | 10 | 83 | 8,415 | 186,332 |

The last row was kept without two of its rules. The 6.9 s seemed to cost chunks where room was lacking, which was not measured by itself.
The hold from 3.5 s made joiners wait for over 15 s after an origin had been throttled, on 2 of 16 seeds of `scenarios/recovery/random-2114.toml`, against none without it.
With it, and with [the fix for stalls](stall-makes-a-line-wide.md), fresh seeds 900001 to 900500 had 1 breach in place of 3, lost 2,547 chunks after admission in place of 2,486, and played 0.8% fewer.

The rule first kept every free slot. An outside test on real processes then found that one viewer whose download could not carry the stream shut the whole queue out for good: 10 of 16 slots were free, and none of 12 joiners got in.
After 20 s it now keeps only two (the transcript `late-child-keeps-two-slots`), and 6 or 7 of those joiners get in. With no such rule it was 7, and [a later fix](narrow-viewer-keeps-slots.md) keeps none for such a viewer. The figures above are from before that bound.
Keeping only two from the start was tried first. `narrow-relays` then lost 5 chunks after admission on its own seed, and a viewer named the wrong parent.

**What is left.** When relays leave a full tree, somebody must lose the stream, and a joiner of the last 15 s keeps its place. And a joiner that brings room is fed beside the others until its exchange is over, which late children pay for.
In seed 191, an origin with two slots takes a leaf that is 5 s late, and then a joiner in that leaf's place. The leaf gets its whole backlog first, so that it can move, and a branch of 32 gets almost nothing for 2 s. [Bounds on that](exchange-beside-a-late-child.md) gained nothing.
