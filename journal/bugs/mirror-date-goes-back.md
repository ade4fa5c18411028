# A second withdrawal moved a name's date back

**Found by** an outside test of the operator's tools.

**How it showed.** A frame was dated 2 hours ahead. Its correction was withdrawn, restored and withdrawn again. wget exited with 0, and kept the withdrawn bytes.

**Cause.** [A name's date](mirror-misses-correction.md) rises by 2 s for each change. Only the decision that stands was known, so a withdrawal counted as one change and a restoration as two. A date in the future hid the decision's own time.

**Fix.** Every decision about a version is counted, once, in whatever order the records come.

**Test.** TestEachDecisionGivesANameALaterDate

**Cost.** 8 bytes of memory for each decision that another has outranked, and a map entry for its version.
