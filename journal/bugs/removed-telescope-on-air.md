# A removed telescope went on air through the backup

**Found by** an outside test of two origins.

**How it showed.** A telescope that was removed on one console could still send to the other origin, which then took over with its picture. One that
was added on a console was refused at the other.

**Cause.** Telescopes were never exchanged.

**Fix.** Each telescope is [a decision](../merged-decisions.md), and a removal is kept as one. It beats a `--telescope` flag that has not changed.

**Test.** TestEachOriginKeepsWhatWasDecidedWhileItWasAway, TestOnlyAFlagWithANewValueIsADecision.

**Cost.** None.
