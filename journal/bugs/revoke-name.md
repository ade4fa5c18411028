# Revoking a name in another Unicode form revoked nothing

**Found by** an outside test of the operator's tools. `revoke` exited with 0, and the station went on adding. A mistyped name did the same.

**Cause.** Revocations compared names in lower case, and not with `FoldName`. The origin did not know its stations' names.

**Fix.** Revocations use `FoldName`, stored ones too. `authorise` records the name in an empty file's name, since a full disk takes those. A name that is neither recorded nor has files is still revoked, but the command lists the known ones and exits with 1.

**Test.** TestRevokingGoesByTheFoldedNameAndFailsForAnUnknownOne.

**Cost.** None.

A folder that lacks some stations' names, as at a backup origin or after an upgrade, cannot tell a slip from a station that has added nothing yet. Failing there would fail right commands, so it passes: see TestAMistypedNameFailsWhereTheStationWasNotAuthorised.
