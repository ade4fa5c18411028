# `rclone sync` emptied a mirror when the peer lost its line during a listing

**Found by** an outside test of the fixes to mirrors. The fifth release has it too.

**How it showed.** A viewer's line dropped while it listed a folder of 4,000 files. It ended the answer as if the list were whole, and rclone deleted the rest and exited with 0. A ZIP file of a selection takes its list from the same function.

**Cause.** `View.All` took a closed channel for a last, empty page. `task.Recv` reports a closed channel as a value, where a plain receive does not.

**Fix.** At any page that has no next one, it waits for the fetching to end, and gives its failure. No other caller of `task.Recv` has a channel of values that is closed.

**Test.** TestAListThatBreaksOffEndsWithAnError

**Cost.** None.
