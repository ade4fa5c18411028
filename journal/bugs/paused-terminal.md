# A paused terminal froze a peer

**Found by** an outside test of hangs and limits.

**How it showed.** After Ctrl+S and one warning, a relay's `/status` hung, it ran past its monthly cap, and it did not exit.

**Cause.** Warnings are logged under their lock, and only the origin had a queue before its output.

**Fix.** Every long-running command gets the queues in one place, and the last error line has one too. Nothing that logs can block for more than 0.1 s, whichever lock it holds.

**Other options and wrong turns.** Moving that one line out from under its lock would have left every other caller of the log.

**Test.** TestAPeerWhoseOutputIsNotReadWorksAndExits

**Cost.** An exit waits up to 2 s for output that is stuck.
