# `close` counted a keeper that could not write the closing

**Found by** an outside test of the archive.

**How it showed.** One of three keepers had a full disk. `close` exited with 0, and after a restart that keeper's list was not closed.

**Cause.** A failure to save the checkpoints was only logged.

**Fix.** A keeper answers an origin's closed checkpoint with an error until it has saved it.

**Test.** TestAKeeperThatCannotSaveTheClosingDoesNotCount.

**Cost.** None.
