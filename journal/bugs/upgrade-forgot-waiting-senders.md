# After an upgrade, `close` forgot a sender whose seconds still waited on the origin's disk

**Found by** an outside test of the operator's day.

**How it showed.** `close` exited with 0, and the sender's remaining 150 of 240 frames could never be archived.

**Cause.** The upgrade looked for earlier senders only in the catalogue.

**Fix.** It also reads the chunks that wait.

**Test.** TestAnUpgradeRemembersASenderWhoseSecondsStillWaitOnTheDisk.

**Cost.** The first start after the upgrade reads those chunks once before it opens the archive.
