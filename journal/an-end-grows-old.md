# An end grows old

**The problem.** Once a viewer had heard of an end, it said "ended" for ever. With its line cut during a break, it still said so 20 s after the reopening, with no warning.
An end in a split answered 204 once one keeper had it, while the other side watched on. An origin that had missed a reopening and lost its disk was made to end the show again by its viewers.
[Earlier entries](off-air.md#what-a-silent-partner-leaves-open) proved that nobody can know the truth in these cases. None showed that umbra had to sound sure.

**The rule.** An end is sure only while signed word of it is fresh, and both origins have it.

## What a viewer says

| Option | Result |
| --- | --- |
| Go back to "behind" when word is old | The origin is switched off after every show, so no show would stay ended, and players would never finish. |
| One limit for all viewers | It must be over the 10 s at which a viewer with no place asks. A viewer whose origin stopped would then say a plain "ended" for 13 s. |
| **3 s after a slice, and 13 s after an answer** | Chosen. The state stays "ended", and `end_unsure` is added. |

The origin's own doubt used to travel in the notes. A viewer with no place reads no notes after an end, so it never got that. The doubt is now a bit of the bulletin, in the byte that said "ended".
No message changed its size. The origin waits 1 s for the other's word before it doubts, so that an ordinary end is sure from its first moment.

`/played` at first said a plain "ended" throughout. It now repeats that record with `end_unsure`. A state of its own would have broken every reader that waits for "ended".

**Cost.** After an ordinary show, pages that stay open say "not sure" once the origin is off. That is true.

## What the control answers

It answers 204 only if the other origin has the decision. A keeper is enough only where no other origin is expected. A dead origin looks like a parted one, so an end after a takeover now answers 507 too.
It is in effect all the same, and needs no second click. Taking the backup's address out of the link ends that.
The console first showed that answer as an error, for half a second after an end, and under the next end after a reopening. It now says whose show has ended, and leaves the rest to its warnings.

## How a slice names its end

An origin with no disk saw only that a viewer's "ended" slice was signed after the reopening in the keepers' log. That fits a later end as well as a missed reopening.

| Option | Result |
| --- | --- |
| Eight bytes of version in each header | Every slice pays for them, and the proofs that viewers keep on disk change their size. |
| The version as the slice's payload | A proof has only the payload's hash, and one slice in twenty carries notes instead. |
| A 15-bit hash of the version | A collision would put the show on air after an end. |
| The end's age in whole seconds, in the place of the index | It costs no byte, and gives an upper bound of the version. But a reopening 0.3 s after its end was taken for an older one, and the 15 bits ran out after nine hours. |
| **The same age as a floating-point number** | Chosen. It is exact to 10 ms, or to one part in 2,048, for a week. Every error leaves the show ended. |

A slice is still taken for a later end if the break was shorter than that error, which is 2 s after an hour. So is one that the origin has acted on before a further restart.

## A second from off air in the replay

Schedule 6100173 with two origins failed when its stop was a kill. The first guess was that the dying origin had not yet said that the other was untold. It had.
The backup had never heard of the end, and was told to reopen. It then took over and signed a second that it had kept from the break. That chunk's record named the reopening, which is later than the end,
so readers took it for proof that the backup knew of the end. A reopening that did not record the stretch proves no such thing. Readers now judge the chunks from before it by their dates,
and name them as doubtful if the clocks never met. The fix is in the readers, so it also mends archives that exist.
