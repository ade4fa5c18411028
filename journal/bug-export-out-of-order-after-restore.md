# A backup that started alone numbered the show below its earlier part

**Found by** an outside test of the core.

**How it showed.** The first origin was restored from `origin.key` before any peer was up, and ran a first part with the backup standing by. After a break only the backup came up. `export` gave the second part first, and exited with 0.

**Cause.** An origin with no record leaps about a day ahead in its numbers. The backup saw that run, but recorded only epochs in which it had signed. After its restart it drew from the clock.

**Fix.** Each origin records the highest epoch that it knows of, as `seen` in `broadcast.json`, and a later run starts above it.

**Other options and wrong turns.** Raising `reserved` would have needed no new field, but that also means "this origin has signed", on which the handling of an end rests.

**Still open.** A backup that was off for the whole of such a run, and then starts with no viewer that saw it, still numbers below it. The catalogue could tell it, but it signs before it has read the keepers, and chunks cannot be renumbered. TestABackupThatMissedARunNumbersAboveIt is expected to fail.

**Test.** TestABackupThatStartsAloneNumbersAboveTheRunThatItStoodByFor. Before the fix, the second part had the epoch 3,294 and the first 85,746,473.

**Cost.** One small write for each run of the other origin.
