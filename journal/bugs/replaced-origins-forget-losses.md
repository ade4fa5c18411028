# Replacing both origins in turn forgot lost seconds

**Found by** an outside test of the operator's tools.

**How it showed.** Both consoles counted 15 s as lost. After the second computer was replaced too, both said 0.

**Cause.** What one origin had counted for the other's lost disk was read only from its latest report.

**Fix.** It is kept with that origin's own counts, which already outlast its disk.

**Test.** TestLostSecondsStayCountedWhenBothOriginsAreReplacedInTurn.

**Cost.** None.
