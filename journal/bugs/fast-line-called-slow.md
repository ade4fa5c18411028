# Viewers of a slow relay blamed their own lines for good

**Found by** an outside test of the whole system.

**How it showed.** They said `slow-line` while room was short, and the console stopped asking for a server.

**Cause.** Only the full picture could clear the verdict, and there was no place in which to get it.

**Fix.** The verdict is no longer reported once the viewer has looked for a place in vain, unless the small picture confirms it.

**Test.** TestALineIsNotCalledSlowOnceThatCannotBeTestedAgain.
