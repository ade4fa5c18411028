# An interrupted retirement exited with 0

**Found by** an outside test of the operator's tools. Everything was still on its disk.

**Cause.** A signal counted as a clean stop, whatever the command.

**Fix.** `--retire` exits with 1 unless it finished.

**Test.** TestAKeepersFolderBelongsToOneBroadcast ends with this.

**Cost.** None.
