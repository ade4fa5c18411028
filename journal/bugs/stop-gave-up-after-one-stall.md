# A stop gave up on waiting video after one stall of the disk, and exited with 0

**Found by** an outside test of the operator's tools, which read d6f347b4.

**How it showed.** 389 s waited at a SIGTERM, and the disk stalled for 8 s. Only 15 s were set aside, and nothing said so.

**Cause.** The last flush gave up at the first wait of 3 s, wrote one file at a time, and nobody looked at its result.

**Fix.** Video gets a last try of its own, sixteen files at a time, for as long as each write ends within 20 s. What is left fails the command.

**Test.** TestDrainOutlastsAStallAndCountsWhatAHungDiskLeaves, TestAnOriginThatStopsWithVideoOnlyInMemorySaysSo

**Cost.** A stop on a hung disk takes 20 s more if video waits. On a full disk it now exits with 1.

The first fix was incomplete, as another outside test showed. If the stall had begun before the signal, video was not set aside at all, so nothing was left to count.
It now waits in up to 256 MiB of memory of its own (TestVideoThatIsSetAsideWaitsForADiskInTrouble).
That fix counted the loss before the last flush, so a disk that came back just then got a false alarm. The count now comes last. Only the outside test shows that race.
