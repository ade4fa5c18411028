# A click on a frozen origin overwrote the other origin's decision

**Found by** an outside test of the console in a browser.

**How it showed.** An origin woke within 3 s, said "Marked", and moved a marker that had been set at the backup, with no question.

**Cause.** It judged the control before it had read the other origin's beacons.

**Fix.** After a freeze, a control waits for a beacon that answers one from after the freeze, and shows the same decisions. If the two origins have still decided differently, as in a split, both consoles say so when they meet.

**Test.** TestAnOriginThatWakesHearsTheOtherBeforeItTakesAControl, TestBothConsolesTellOfAConflictAndOfAnEndThatIsNotConfirmed.

**Cost.** Such a control waits for a round trip, or for 1 s if the other origin has died meanwhile. A conflict is told only if the process whose decision lost still runs.
