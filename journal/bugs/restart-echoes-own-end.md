# A restart of an origin that was cut off undid an end or a reopening

**Found by** an outside test of the two origins.

**How it showed.** The operator reopened the show at the backup while the first origin was cut off with one viewer. That origin was restarted. When its line returned, the show ended for everybody. An end was undone in the same way.

**Cause.** A signed slice that is later than a decision and contradicts it counts as proof of a later decision. An origin disregarded its own slices, but a new process did not know which those were. The viewer showed it one that it had signed in ignorance.

**Fix.** A slice from the epoch that the disk last reserved proves nothing if it only agrees with the disk. One that disagrees still counts, since the disk may be old.

**Test.** TestARestartOfAnOriginThatIsCutOffUndoesNoEndOrReopening. **Cost:** if a reopening is missing from both disks, and the restored one was copied in that same run before the end, the end holds. The two cases look alike from every side.
