# After `close`, a removed telescope's key worked again at a restored origin

**Found by** an outside test of the operator's tools. It was a regression of 85b73b5d.

**How it showed.** The archive was closed, a telescope was removed, and the origin was restored from its key. An encoder then went on air with the removed key.

**Cause.** A closed archive recorded only replaced secrets, and dropped every other decision in silence.

**Fix.** The rule is turned round. It records every decision but those that would change how the archived show is listed, dated or marked.

**Test.** TestAClosedArchiveRecordsEachDecisionThatLeavesItsShowAlone. Its earlier form demanded that a title be dropped, which was the bug.

**Cost.** None.
