# A backup's --title never filled in

**Found by** an outside test of the two origins.

**Cause.** A new broadcast with no `--title` or `--starts` recorded the empty value as a decision, which outranks a backup's flags.

**Fix.** A flag that is absent at the first start decides nothing.

**Test.** TestABackupsTitleFillsInWhereTheFirstOriginWasGivenNone.
