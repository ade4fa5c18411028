# A backup kept seconds that the first origin had lost, and never archived them

**Found by** an outside test of the operator's tools.

**How it showed.** Seconds waited for keepers, and the first origin lost them to damaged files, or to a crash with a full disk. They lay whole in the backup's `followed/`, both consoles called them lost, and `close` shut them out. A clean stop of the backup also dropped the last 3 to 6 s that it held.

**Cause.** The backup adopted a second only if it acted alone, or if the other origin said that it had lost its whole disk. And nothing wrote the seconds in memory at a stop.

**Fix.** One rule replaces the one about a lost disk: a second is adopted if it is not in the other origin's catalogue, and waited there neither before that was read nor after. `close` waits until each origin has read the other's present run. A stop writes what is in memory.

**Test.** TestABackupArchivesASecondThatTheFirstOriginNoLongerHas, TestCloseShutsOutNoSecondThatOnlyTheBackupHas

**Cost.** A second that the first origin holds only in memory for over 3 s may get an entry from both. `close` can take about a second longer after a restart.

A later outside test found that both consoles still said `lost` once the backup had supplied the damaged seconds. An origin in its first run never looked
for them in the catalogue. It now does so if it has a partner (TestASecondThatTheBackupSuppliedIsNoLoss).
