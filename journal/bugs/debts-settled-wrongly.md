# The list of debts had five holes

**Found by** an outside test of that list.

**How it showed.** A sender on another card at the same path settled the first card's debt. So did any other `add` for a killed one, and an interrupted `add` for itself. A watch said that nothing was left during its first scan, and went on reporting to a dead origin. A kill just after `--give-up` forgot the loss.

**Cause.** A path stood for a folder, and a receipt for a job. A call that its caller gave up counted as the origin's answer. The count of unknown losses was saved only each second.

**Fix.** A sender's folder has a random id, and a job is known by its paths. An `add` that stops early, or is still looking, owes. After a timeout the origin is looked for anew. The saved list itself gives the count.

**Test.** TestASenderOnAnotherCardAtTheSamePathSettlesNothing, TestAnUploadUnderWayKeepsTheArchiveOpen, TestAWatchSaysThatNothingIsLeftOnlyOnceItsScanHasEnded, TestACallThatRanOutOfTimeIsNoAnswerOfTheOrigin and TestASenderThatFellSilentKeepsTheArchiveOpenAcrossARestart.

**Cost.** An `add` that its user abandons stays on the Archive card until the closing.
