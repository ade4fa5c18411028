# Revoking a mistyped name exited with 0 where the stations had not been authorised

**Found by** the developer who added the check of names, who left a test that showed it.

**Cause.** A folder without all the stations' names passed any name. That includes every backup.

**Fix.** The two origins tell each other the names, and keep them. A name that has no files and that neither knows now exits with 1, and is revoked all the same.

**Tests.** TestAMistypedNameFailsWhereTheStationWasNotAuthorised and TestABackupKnowsTheNamesThatWereAuthorisedAtTheOther.

**The last two cases.** Any name still passed at an origin with no sign of any station, or with one that an earlier umbra had recorded without its name. Neither can tell a right name from a mistyped one, so it must
fail both or neither. It now fails both, since exit 0 tells the operator that a stolen station is shut out. TestAMistypedNameFailsWhereThereIsNoSignOfAStation and
TestAStationThatAnEarlierReleaseRecordedWithoutItsNameCanBeRevoked show it.

**A wrong turn.** For a while any name passed if the other origin was silent, because TestDecisionsOutlastATakeover authorises a station in the folder of an origin that is down, and wanted exit 0 from the backup.
A review showed that the operator would then take a stolen station for revoked. The backup cannot tell that name from a mistyped one, so it now fails both, and says that the other origin could not be asked.
That test demands this message there, and that the revocation holds as before. TestAMistypedNameFailsAtABackupThatHasHeardOfNoStation covers a backup with no names at all.

**Cost.** A right name exits with 1 too, if its station has added nothing and was authorised on a third computer, on a lost disk, by an earlier umbra, or at a silent origin that had not told of it. So does a name that is revoked before any station has it.
