# The console misjudged the programme's room

**Found by** an outside test of the console.

**How it showed.** An announcement that was over counted towards the 1,800 bytes. `--title` could pass that limit, and the rate and telescope
controls then answered 400 but took effect. A tile said "On air" after the end.

**Cause.** The size was checked after a control had acted, on all that was stored, and never at the start. Tiles did not look at the broadcast's
state.

**Fix.** A control drafts its decisions, and they are refused before anything happens if they make the programme grow past its room. Flags go through
the same check. The tile says "Chosen" while no viewer gets its picture.

**Test.** TestTheProgrammeKeepsToItsRoom, TestSixTelescopesAreCutOnTheConsoleAndOneDies.

**Cost.** An origin does not start with a new `--title` that does not fit, and says why.
