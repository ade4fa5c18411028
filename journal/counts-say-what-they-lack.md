# The counts say what they lack

## A viewer with a place is not a viewer with a picture

Viewers count themselves as watching while the source is idle. The report charted them so through a blackout, and gave their devices a share of the time watched. The console showed each in two figures.

Making viewers count themselves as behind would have raised warnings about their lines before every show. The origin knows that it has no picture, so it now moves them itself.
In the report they are a named part of `behind`, and not a fifth figure, so that the four documented figures still add up to the audience.

## An outage is told on return

A count is of use for 5 s. A viewer whose line was down for 60 s therefore reported about 8 s.

| Option | Result |
| --- | --- |
| Hold all losses back while nobody answers | The console would show no loss when the origin's upload is what fails. |
| Tell everything again on return | A line that fails one way would count twice. |
| **Mark the losses, tell them again, and subtract the marked ones that arrived** | Chosen. In the test of 60 s, the sum is within 2 s of the truth in either picture, whether the line fails one way or both. |

The origin keeps one number for this, and nothing about any viewer. Marks of a viewer that never returns make a later outage count less, so the sum stays a lower bound.
A viewer that hears nothing also counts a break or a pause as lost. So it tells again no more than the chunk numbers that it skipped, and nothing if the run or the last end has changed.
A computer that slept tells no seconds, since nobody may have been watching.

The mark took three bytes that three counts did not need, so no message grew.

## An outage that the viewer cannot measure

Among 25 real viewers, one missed 41 s across a break, and the report had 7 s dark and nothing unknown. Across a takeover it missed 46 s, of which 8 s were dark.

| Option | Result |
| --- | --- |
| Work the seconds out from the chunks' numbers | A break uses up numbers, and a restart draws them at random. Marks that reached the earlier run would also count twice. |
| Tell the length of the absence, as an upper bound | It includes the origin's own downtime. A page that stays open from a rehearsal would add hours. |
| **Count the returns, and say that their time is not known** | Chosen. It also covers a frozen process, and a viewer that comes back only after the end. |

The count has the eight bits that the other counts leave free, so it stops at 255 for each link and second. An outage of the origin's own line is both unknown and dark, but is in the sums once: four viewers were cut off for 45 s, and 182 s were dark.

## People under the wrong picture

Viewers' clocks differ by up to a round trip. One second can so count both those about to leave the small picture and those who have just come: once 13, where there were at most 8.
A field for "I have just changed" would give a strict bound, but a question to the origin has no room for it. The console instead gives the largest change since the second before as a margin.
That is exact for one wave of changes, and too small if as many change in each direction for seconds on end.

A copy of the simulator's checker was made to allow for `changing` and `at_least`, and run on about 200 schedules of `--backup` from 6100041. The margin covered 13 for 8 in 6100120, but not 15 for 12 in 6100150.
`at_least` covered the archive's low count in six schedules, but not all of it in 6100167, 6100203 and 6100239. In the first of those it stayed 11 short to the end. They are not traced.

The strict bound was built after all, because it needs no room in a question to the origin. Only those who have just *come to* the small picture say so, and they have a parent.
Those who have left it follow from that number and from the change in the count. A first version had everybody tell of a change in either direction, which added nothing but bytes in the full picture's tree.
TestTheMarginCoversAnExchangeThatGoesOn has 24 people swap pictures 20 times a second, with clocks up to 0.6 s apart.

## Causes that the console had not seen

- "Viewers see it now" was said by an origin whose line was cut. It cannot tell that from a dead partner, so it now says whom it has reached.
- An origin that stood by reported its own change of telescope, which no viewer had.
- Seconds that the origin never had were put down to its line, since viewers report them as lost.
- "UDP not reached" meant only that no stranger had tested the port. A small audience has no stranger.

## The archive's low counts, traced

In 6100203, six entries of the other origin had lost their holders to a wipe. They rightly did not count, but nothing said "at least". In 6100167, a rolled-back backup had archived eleven items on keepers that were then wiped.
That origin knew all along that it could not vouch for its disk, and refused to confirm lists. `at_least` now uses that same test, and is also set while any entry waits for a run that does not answer.

## One liar

An honest child can have nearly the whole audience below it, and the origin knows nothing of the tree's lower levels, so any cap on a child's claim would cut true counts.
The console instead says how many people are left without the largest branch. A liar with one place cannot raise that beyond the truth. One with two places among the origin's children can, so the bug stays open.
