# A restored copy that knew one or two keepers called its old list whole

**Found by** an outside test of [the fix for restored folders](restored-origin-empties-mirror.md), and listed as a known issue.

**Cause.** Recovery ends when under three known hosts are unread. A copy that knows only one or two met that as soon as a new keeper joined, though more may have come after the copy.

**Fix.** It goes on until one keeper from before the start has answered, for as long as the roster has one that could.

**Test.** TestACopyThatKnowsOfOneKeeperCallsNoListWholeUntilThatIsBack

**Cost.** A folder that is moved after a rehearsal with one or two keepers now needs the same step as after one with three: one of them returns, or the operator deletes `adrift` and `unchecked`.

**Tried for a copy that knows no keeper.** Waiting for an earlier keeper in that case too made TestACopyFromBeforeTheKeepersCallsNoListWhole right.
But a folder that was only prepared and then moved, with three new keepers, then gave no whole list in 400 ticks, and nothing would ever end that. The two folders are the same bit for bit, and moving one is the ordinary case. So it stays open.
