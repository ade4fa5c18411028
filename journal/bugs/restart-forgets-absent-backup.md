# After a restart the console no longer missed the backup, and called an ended show idle

**Found by** an outside test of the operator's tools.

**How it showed.** The Backup card and its warnings were gone for good. An origin that had ended the show also said `source-idle` for 1.5 s.

**Cause.** Both went by what this run had seen: a beacon of the other origin, and a slice with the end.

**Fix.** Both go by the stored decisions too. The backup is missed for as long as the link has a second address.

**Test.** TestARestartedOriginStillMissesItsBackupAndKnowsOfTheEnd. **Cost.** To be rid of the warning, take the backup's address out of the link.
