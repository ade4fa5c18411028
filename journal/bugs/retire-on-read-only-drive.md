# A keeper on a read-only drive never finished retiring

**Found by** an outside test of the operator's tools.

**How it showed.** Other keepers had proved every shelf. The command ran on, and said that too few had room.

**Cause.** A shelf that could not be deleted counted as one that could not be handed over.

**Fix.** Once the proofs allow the deletion, a retiring keeper forgets a shelf that its drive will not delete.

**Test.** TestAKeeperRetiresFromAReadOnlyDrive

**Cost.** The files stay on the drive. The command still reports that it cannot save its settings there.
