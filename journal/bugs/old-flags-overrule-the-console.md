# A restored copy's old flags overruled the console

**Found by** an outside test of the operator's tools.

**How it showed.** A copy from before `--title`, `--starts` and `--stream` joined the command was started with the usual command. Both origins went back to those values, and the backup dropped every second.

**Cause.** A flag that differed from the folder's last was dated by the start, and so was the latest decision.

**Fix.** Such a flag is dated just after the decision that the folder has, and so replaces only that. Each origin records its flags' values among the decisions. If those records show that the flag is new, either origin lets it replace each decision from before that start. Treating only known copies differently was rejected, since nothing shows that a snapshot is one, and a new flag on a copy would be ignored. In the first version, a flag that was dated by a clock which is ahead kept overruling the console. A control is now dated after the flags that it knows of. Another outside test found that the flags still renumbered telescopes. A flag's number is now only assumed until the origin has heard its peers (TestTheUsualFlagsOnAnOldDiskRenumberNoTelescope).

**Test.** TestAFlagOnAnOldDiskOverrulesOnlyIfItIsNew, TestACopyThatIsStartedWithTheUsualFlagsUndoesNothingButANewFlagDoes.

**Cost.** When an origin with a new flag meets an older decision that it had missed, that decision holds until the two origins agree, or until a restored origin has heard its keepers. Each change of a flag adds one record to the log.
