# A backup was ready though it could not carry the rate

**Found by** an outside test of two origins.

**How it showed.** The card was green with 5 Mbps of upload for a stream of 8.

**Cause.** The upload was checked only against the backup's own `--stream`, and when the rate was raised.

**Fix.** It is a fifth check on the card, with a warning on both consoles.

**Test.** TestABackupIsReadyOnlyIfItsUploadCarriesTheRate.

**Cost.** None.
