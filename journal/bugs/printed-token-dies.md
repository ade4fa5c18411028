# The token that a restored origin or a new backup printed stopped working

**Found by** an outside test of the operator's tools.

**How it showed.** It got 401 once keepers told of an earlier replacement, or after the first restart. The open console then locked.

**Cause.** It was kept only in memory, and counted only while the copy's token was in force.

**Fix.** `broadcast.json` has its hash and date. It works until the operator next replaces the token. A folder that is a copy forgets such tokens. The first version missed a copy without `archive/`, as another outside test found (TestACopyWithoutItsArchiveBringsBackNoPrintedToken). Tokens from the disk are now also held like the shared one.

**Test.** TestARestoredOriginsTokenOutlastsNewsOfAnEarlierReplacement, TestABackupsTokenOutlastsARestartButNoReplacement.
