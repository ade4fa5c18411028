# Adding again made extra copies permanent

**Found by** an outside test of the archive.

**How it showed.** After a restart of the origin, a second `add` left full keepers unable to drop their fourth copies, so new frames were refused.

**Cause.** The renewed entry named any four holders, and whoever is named keeps its copy.

**Fix.** It names three, and those of the old entry first.

**Test.** TestAddingAgainAfterARestartBindsNoFurtherKeeper.

**Cost.** None.
