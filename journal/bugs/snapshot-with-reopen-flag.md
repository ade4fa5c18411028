# A snapshot with a standing `--reopen` undid the end, though the keepers had it

**Found by** an outside test of the operator's tools.

**How it showed.** The disk was rolled back to before the flag was added. The origin went on air, and 11 s were played and archived.

**Cause.** Only a folder that was known to be a copy asked whether the flag had been used.

**Fix.** Every start with a new `--reopen` asks. In a folder that seems to be its own, the wait ends as soon as its peers have been heard.

**Test.** TestAUsualReopenFlagOnASnapshotUndoesNoEndThatTheKeepersHave. **Cost.** With its peers off, the flag is settled a minute later. The show does not wait for that.
