# A snapshot published a withdrawn file

**Found by** an outside test of the operator's tools.

**How it showed.** Among the keepers that had missed a withdrawal, `publish` put that file into an edition, while the console warned that the list was unconfirmed.

**Cause.** `publish` had a weaker test of its own.

**Fix.** It waits for what a current list needs.

**Test.** TestASnapshotBelievesNoKeepersThatWereCutOff.

**Cost.** After the origin's computer has restarted, `publish` needs a `vouch`.
