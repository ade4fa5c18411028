# An origin on an empty disk took the word of a backup that had been away

**Found by** a reader of the code, and reproduced by a test.

**How it showed.** A station was revoked while the backup was off. The first origin then lost its disk, read the backup, and let the station add a file.

**Cause.** Any origin that was not recovering itself counted as knowing every revocation.

**Fix.** Only one that has never had another origin does. Any other may have missed what the lost disk had, so the keepers must be read as after any lost disk.

**Test.** TestAnOriginOnAnEmptyDiskDoesNotRelyOnABackupThatWasAway. **Cost:** a replacement for a backup is not ready while three hosts that left within the last minute or since are away.
