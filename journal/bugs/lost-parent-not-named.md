# `also_from` lacked a parent that had just closed the connection

**Found by** reading the code, in search of why viewers sometimes name a parent that did not send most of their last second.

**How it showed.** A relay that wakes from sleep closes its children's connections. A child's `/status` then named only its new parent, though `also_from` should have all who sent the stream in the last 4 s.

**Cause.** The viewer noted the old parent only when a new one replaced it. After a close there was none left to replace.

**Fix.** It also notes a parent whose connection closes.

**Test.** TestAViewerNamesTheParentThatItHasJustLost.

**Cost.** None.

**What remains.** The list holds six peers, so six candidates that never answered push the old parent out (TestCandidatesThatSentNothingDoNotHideTheOldParent).
The four cases that the lab and the simulator showed were not traced, so neither cause is known to be theirs.
