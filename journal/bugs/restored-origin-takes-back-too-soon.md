# A restored origin took the show back, and then refused every station

**Found by** a trial of the operator's tools.

**How it showed.** The first origin lost its disk, and the backup admitted stations. Three of six keepers went off, and the first was restored from its key. It took the show back after 10 s, and then refused every `add` until those keepers returned.

**Cause.** The planned hand-back asked only about the stream and the viewers, and not whether the origin had recovered.

**Fix.** It also waits while this origin is recovering and the other is not, by the same rule that the Backup card's `knows_archive` uses. A takeover that viewers need does not wait.

**Not chosen.** The origin could end its recovery on the backup's word. But a backup that was parted from the lost disk may lack a revocation, so that would trade safety for time.

**Test.** TestARestoredOriginLeavesTheShowWithTheBackupUntilItCanAdmitStations. The script of the trial that found it now stops at its own wait for the hand-back.

**Cost.** The show stays with the weaker origin until the keepers return, or until it has more viewers than it can feed.
