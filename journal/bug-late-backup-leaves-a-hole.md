# A backup with a later feed does not fill a short hole in the other's

**Found by** an outside check of clients' records under faults. **It is still open, and no fix has been tried.**

**How it showed.** The backup got the stream 6 s later, and the first origin's feed was down for 4 s. Viewers lost 5 s, which were never archived, though the backup had them.

**Cause.** The backup takes over only once its own feed is past the last chunk that was signed, so that a dead encoder causes no takeover. A later feed gets there only after the other's source is back.

**What a fix needs.** The origin that stands by could sign, for the archive, each chunk of its buffer that the other skipped. Viewers would need a takeover that does not wait.

**Test.** TestTheBackupFillsAHoleInTheOtherOriginsFeed, which is expected to fail.
