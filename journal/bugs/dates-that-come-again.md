# A cut or a break held again when a clock that was set back reached its date

**Found by** reading the rules for late seconds. The test for cuts then showed the same for breaks.

**How it showed.** An origin restarted with its clock 15 s back. A sender's seconds from just after that were judged by the cut before the last, or fell into a break that was over. They went to `not-wanted/`, and the sender exited with 0.
Readers also left out chunks that had no viewers during those dates, with no word.

**Cause.** A decision that was dated in the future counted as past, but only until the clock had made up the time. A break had not even that rule.

**Fix.** No decision was made after the running origin first had it. The origin notes that time for each choice, end and reopening, and moves a later date back to it.
Readers no longer hold a break's dates against a chunk on another clock whose record has the reopening.

**Tests.** TestADecisionFromBeforeARestartIsPastThoughItsDateComesAgain, TestACutFromBeforeARestartHoldsAfterTheClockHasMadeUpTheTime, TestABreakFromBeforeARestartIsPastWhateverItsDates and TestListsKeepWhatAnotherClockDatesIntoABreakThatWasOver

**Cost.** None. If the dates of several breaks come again, `export` names late seconds from all but the last as `maybe-on-air`.

**What stays open.** A further restart forgets those times (TestACutFromBeforeTwoRestartsHoldsAfterTheClockHasMadeUpTheTime).
They could go into the log, but only as dates on the clock that was set back. If that clock was the wrong one and is corrected, as on a computer with no battery, a third process would move every cut back by the error, and misjudge seconds that it now judges rightly.
