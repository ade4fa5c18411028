# A backup that started alone numbered the show below its earlier part

**Found by** an outside test of the core.

**How it showed.** The first origin was restored from `origin.key` before any peer was up, and ran a first part with the backup standing by. After a break only the backup came up. `export` gave the second part first, and exited with 0.

**Cause.** An origin with no record leaps about a day ahead in its numbers. The backup saw that run, but recorded only epochs in which it had signed. After its restart it drew from the clock.

**Fix.** Each origin records the highest epoch that it knows of, as `seen` in `broadcast.json`, and a later run starts above it.

**Other options and wrong turns.** Raising `reserved` would have needed no new field, but that also means "this origin has signed", on which the handling of an end rests.

**Still open.** A backup that was off for the whole of such a run, and then starts with no viewer that saw it, still numbers below it. The catalogue could tell it, but it signs before it has read the keepers, and chunks cannot be renumbered. TestABackupThatMissedARunNumbersAboveIt is expected to fail.

Three more fixes were worked through against the code, and not built:

| Fix | Why not |
| --- | --- |
| A backup that starts alone leaps too, and further than any restored origin. | The first origin then numbers below the backup whenever it starts alone after missing such a run. That needs no restore, and so is the commoner case. |
| The backup reads the keepers before it signs. | A keeper that watched the run already shows it as any viewer does. In this case no such keeper is up, and the show must go on without keepers. |
| The replay orders runs by their times. | A restored origin leaps because its clock may have been set back. The archive is the same, to a reader, whether its run came first or came second on such a clock. So this only chooses which case is wrong, and the replay, its players and `export` all rely on rising numbers. |

**Test.** TestABackupThatStartsAloneNumbersAboveTheRunThatItStoodByFor. Before the fix, the second part had the epoch 3,294 and the first 85,746,473.

**Cost.** One small write for each run of the other origin.
