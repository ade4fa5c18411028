# A viewer that had to move spent its time on a relay that was behind it

**Found by** the simulator's checker, as `sent-away` in TestViewersOnNarrowDownloadsNameTheirParents.

**Cause.** In a planned move, a viewer says how far it has got, and a candidate that is behind refuses. A viewer that had been told to go left that out.
So a relay that was 2 s behind granted its request, and sent it seconds that it had. That trial could not succeed. It took half of the 3 s for the search and filled the viewer's line, and the viewer was evicted.

**Fix.** The viewer says how far it has got for as long as its parent still delivers.

A second `sent-away`, among 60 liars, had another cause. A parent serves a child that must go last, so it can seem to fail several times in one search.
Each time, the viewer threw its candidates away and stopped asking as one in need. Such a viewer now keeps both.
That also ended a known issue, in which viewers went dark when the lines of all the origin's children slowed down at once. TestViewersWhoseLinesAllSlowDownKeepAPicture passes on 70 seeds, and fails on its third without this.

The same test then had a `sent-away` elsewhere, twice. In one, six dials that got no answer held up twelve candidates. In the other the viewer dialled one candidate after another, and all were full.
A viewer that must move now dials up to twelve once it is in need, and two at once before that in an audience of 200 or more.
The form without that bound dealt `weak-first` anew, which then missed its limit on joining, as it does on seed 2 without any change. The bound was chosen after that run, and two other forms failed too.
That scenario has `sent-away` on one of seeds 1 to 4 without any of these changes, and on none with all. So few runs prove little, and the kind stays a known issue.

**Tests.** TestAViewerThatMustMoveSaysHowFarItHasGot, TestAViewerThatMustMoveKeepsItsSearchWhenItsParentFalters and TestAViewerThatMustMoveDialsSeveralCandidatesAtOnce

**Cost.** A forced move can take a few more handshakes.
