# `close` shut out a sender's backlog, and the card was green

**Found by** outside tests of senders and of the console.

**How it showed.** A sender owed 26 s on a slow line. `close` exited with 0, and the export had 60 of 450 frames. With the sender cut off, the Archive card said that nothing was at risk, and a restart forgot the sender.

**Cause.** Neither looked at the senders, whose figures were only in memory.

**Fix.** Both go by [one remembered list](../who-still-owes.md).

**Test.** TestTheArchiveIsClosedOnlyOnceASenderHasDeliveredTheShow, TestASenderThatFellSilentKeepsTheArchiveOpenAcrossARestart and TestOnlyASenderThatHasAnEarlierRunsSecondsAnswersForThem.

**Cost.** A sender that was killed must run again, or be given up.
