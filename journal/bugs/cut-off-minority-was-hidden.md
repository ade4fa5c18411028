# A long outage of under half of the audience was neither dark nor unknown

**Found by** a tester of the report's unknown times.

**How it showed.** Three of seven viewers were cut off for 25 s and missed 66 s. The report had 24 s dark and none unknown.

**Cause.** A viewer that returns tells of at most 8 s. The report called the time unknown only if those who returned behind outnumbered the whole count before.

**Fix.** If the count and the number behind rise together, the dip before that is unknown. A first version took any rise of 0.1%, with which one newcomer and one laggard could have made hours of an ordinary ebb unknown. Now the rise must be 5% of the audience and a third of the dip.

**Test.** TestAFewWhoReturnBehindShowThatTheCountLackedThem. Smaller parts were an expected failure until viewers came to tell of their own outages, as TestAViewerThatReturnsTellsItsWholeOutageOnce shows.

**Why no count can be exact.** To the origin, a viewer whose line has failed equals one that has left. The viewer could tell of its whole loss on its return, but it cannot know whether its counts arrived meanwhile: a line that fails only towards it looks the same as one that fails both ways.
It would then be counted twice in the first case, and the origin keeps nothing about one viewer by which to notice. One that never returns tells nothing at all. So the report now says "at least".

**Cost.** In an audience of up to 20, a newcomer and a laggard in the same 5 s can make the time since somebody left unknown.
