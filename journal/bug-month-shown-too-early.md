# A month that the clock had shown too early began with the last month's traffic

**Found by** the project's own tests.

**Cause.** The count of a month that the clock has left goes on running, in case the clock was set back by mistake. So it was also resumed when that month really began.

**Fix.** Each count notes when the clock first showed its month. A clock that enters the month at an earlier time than that was ahead before, and the count starts at zero.

**Test.** TestAMonthThatTheClockShowedByMistakeStartsAtZero.

**Cost.** If a keeper first ran in the middle of a month, and its clock is then set back to the last month and left there, the count restarts when that clock reaches the month again.

**What cannot be fixed.** A keeper that is off until after the day which it was shown sees 15 September, 3 August and 16 September. So does one whose clock was set back by mistake and corrected.
Starting at zero would exceed that owner's cap, so the count errs upwards. TestAKeeperThatIsOffPastADateWhichItsClockShowedByMistakeStartsAtZero shows it.
Counting the keeper's running time was considered. A keeper that has run for longer than the two dates are apart would know that the first was wrong. That needs another field, and leaves the test's case, where it has not.
