# A key that was restored with `--backup --stdin` broadcast after the end

**Found by** an outside test of the operator's tools.

**How it showed.** The keepers that had the end were off. A newcomer made the restored origin take over, and played 23 s from off air while its secrets were held.

**Cause.** A backup read its standard input during the hold, on the grounds that it only stands by.

**Fix.** It throws the stream away until the hold is over, so that an encoder which feeds both origins is not held up. A file is left unread.

**Test.** TestARestoredBackupShowsNothingFromItsStandardInputUntilItIsConfirmed. **Cost.** A new backup's source begins at the first keyframe after it has met the other origin.
