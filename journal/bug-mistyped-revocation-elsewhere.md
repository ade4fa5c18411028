# Revoking a mistyped name exited with 0 where the stations had not been authorised

**Found by** the developer who added the check of names, who left a test that showed it.

**Cause.** A folder without all the stations' names passed any name. That includes every backup.

**Fix.** The two origins tell each other the names, and keep them. A name that has no files and that neither knows now exits with 1 if there is any sign of another station, and is revoked all the same.

**Tests.** TestAMistypedNameFailsWhereTheStationWasNotAuthorised and TestABackupKnowsTheNamesThatWereAuthorisedAtTheOther.

**What stays open.** An origin with no sign of any station cannot tell a right name from a mistyped one, so it must fail both or neither. Failing both was tried, and
made it an error to revoke a name before the first station is set up, which has always worked. TestAMistypedNameFailsWhereThereIsNoSignOfAStation shows it.

**A wrong turn.** For a while any name passed if the other origin was silent, because TestDecisionsOutlastATakeover authorises a station in the folder of an origin that is down, and wanted exit 0 from the backup.
A review showed that the operator would then take a stolen station for revoked. The backup cannot tell that name from a mistyped one, so it now fails both, and says that the other origin could not be asked.
That test demands this message there, and that the revocation holds as before. TestAMistypedNameFailsAtABackupThatHasHeardOfNoStation covers a backup with no names at all.

**Cost.** A right name exits with 1 too, if its station has added nothing and was authorised on a third computer, on a lost disk, or at a silent origin that had not told of it. A folder with a station of an earlier umbra, which has no name, passes any name.
