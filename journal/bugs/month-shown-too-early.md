# A month that the clock had shown too early began with the last month's traffic

**Found by** the project's own tests.

**Cause.** The count of a month that the clock has left goes on running, in case the clock was set back by mistake. So it was also resumed when that month really began.

**Fix.** Each count notes when the clock first showed its month. A clock that enters the month at an earlier time than that was ahead before, and the count starts at zero.

**Test.** TestAMonthThatTheClockShowedByMistakeStartsAtZero.

**Cost.** If a keeper first ran in the middle of a month, and its clock is then set back to the last month and left there, the count restarts when that clock reaches the month again.

**What cannot be fixed.** A keeper that is off until after the day which it was shown sees 15 September, 3 August and 16 September. So does one whose clock was set back by mistake and corrected.
Starting at zero would exceed that owner's cap, so the count errs upwards. Such a count is now marked as uncertain, and its owner can reset it: TestACountThatMayHaveAnotherMonthsTrafficSaysSo.

**Tried in a model** of the count, with 10,000 random histories of each kind. The second rule starts at zero if the keeper has run for a day longer than the two dates are apart.

| Rule | The clock was ahead, and the keeper off: too high | It was set back and corrected: too low | The same, after it was up to 5 days ahead: too low |
| --- | --- | --- | --- |
| As it is | 100% | 0% | 8% |
| Count the running time | 55% | 0% | 80% |
| Always start at zero | 0% | 100% | 100% |

A count that is too low lets traffic pass the owner's cap, so neither was built.
