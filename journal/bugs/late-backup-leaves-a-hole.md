# A backup with a later feed did not fill a short hole in the other's

**Found by** an outside check of clients' records under faults.

**How it showed.** The backup got the stream 6 s later, and the first origin's feed was down for 4 s. Viewers lost 5 s, which were never archived, though the backup had them. The console said "safe".

**Cause.** The backup took over only once its own feed was past the last chunk that was signed, so that a dead encoder caused no takeover. A later feed gets there only after the other's source is back.

**Fix.** That condition is gone. The backup takes over when the other's source has been silent for 1.2 s and its own still comes. It then waits for the first chunk that viewers lack, as it does when the other origin dies.

**Not chosen.** The origin that stands by could have signed the skipped seconds for the archive alone. Viewers would still have lost them, and the replay changes origins only once for each run, so it could not have used them.

**Cost.** With feeds over a second apart, an encoder that stops or pauses for over 1.2 s now causes a takeover, and the first origin takes the show back when the stream returns. At first that [lost seconds](later-feed-at-a-pause-or-an-end.md). Until then viewers are as late as the backup's feed.

**Tests.** TestTheBackupFillsAHoleInTheOtherOriginsFeed plays feeds 0 to 7 s apart with breaks of 2, 4 and 9 s. Eight of those 24 failed before. TestAnEncodersRestartCostsNoMoreWithALateBackup guards the cost.
