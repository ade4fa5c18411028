# A backup that had missed a raise of the rate deleted the seconds over it

**Found by** an outside test of known losses.

**How it showed.** With all keepers off, it dropped 11 of 41 s, and they were never archived.

**Cause.** A chunk over the budget was deleted, though the origin knew that its rate might be old.

**Fix.** Until such an origin has compared its log with a peer's, those chunks go to the archive. Otherwise they are set aside on its disk.

**Other options and wrong turns.** Archiving every such chunk would have an origin upload several copies of a source that is really too fast, at its viewers' cost.

**Test.** TestEveryChunkOverTheBudgetGoesToTheArchive.

**Cost.** Viewers still get gaps until the origin hears of the rate.
