# A sender exited with 0 on dates from a clock that it had never met

**Found by** a review of the project's own records.

**How it showed.** If an origin restarted with a wrong clock, and again with a right one, within one drop, wanted seconds could be called unwanted.

**Cause.** The sender compared the broadcast's time only before and after the drop.

**Fix.** The origin names its clock and the one before. If the sender has met neither, it keeps the unwanted seconds from before that start, and exits with 1.

**Test.** TestDatesAreInDoubtIfAClockCameAndWentWithinADrop.

**Cost.** That also happens if all clocks were right.
