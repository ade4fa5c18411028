# A sender's late seconds take their place by their names

## The problem

After a drop, a sender brings seconds that viewers never got. They may come hours later, twice, to either origin, or after the end. The second in which the drop began has aired in part.
The replay matched chunks by prints and dates, and a run that was signed late could fill only one hole, after a chunk that the origin still had in memory.

## The decision

Each chunk's record names its second, and a last step of the replay enforces one invariant: each name at most once, as its longest chunk, in its tape's order.

| Option | Result |
| --- | --- |
| Sign a late second under the number that viewers missed | Not built. A drop uses up no numbers, a part of a second already has its own, and no other run may sign in that epoch. |
| Teach the merge of runs about names | Used only for twins. Runs on clocks that never met are not compared at all, so a restart would still repeat seconds. |
| Order senders' seconds by date alone | Not built. A clock that was set back would reorder the show, which the numbers get right. |
| A last step by names | Chosen, in about 130 lines. In 2,000 random mixes of five runs with parts, holes, two clocks and dates up to 0.4 s off, each second came once and in order. |

The record has an offset from the chunk's place, and not the second's number. A browser's list carries records only for the two ends of each stretch, so a number would have needed a signed entry for every chunk.

The origin keeps no receipts. The catalogue says what is archived, and after a crash it simply asks for the rest again.

## Which telescope was wanted

The log of decisions had only the latest cut. It now keeps a copy of each cut, and of each telescope going on air. A telescope stays wanted from then until the operator cuts to another.
That archives two streams for as long as the operator leaves a stand-in on air. Ending it when the line returns would lose what the drop displaced afterwards, since umbra does not cut back by itself.

## Wrong guesses

- `export` was right at the first try, and the replay was assumed to be. ffmpeg lost 22 to 27 of about 820 pictures of it. It ignores a discontinuity, and drops pictures whose timestamps it has passed. Placing each stretch by the dates still lost 7 pictures in one of 15 runs. With its two ends read, none was lost in 15.
- The archive took the last chunk that it was given for the newest of the live run, and any higher number in its catalogue for a sign of an old disk. Reading showed that late runs break both, so they count apart.

## What stays unknown

Choices are dated by the broadcast's clock, and name none. If that clock is set between a drop and its delivery, seconds near a cut may be judged by the wrong choice. [The sender then keeps them](sending-from-the-field.md), unless its computer has restarted too.
