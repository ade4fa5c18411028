# Late seconds were dropped or misplaced after an origin restarted with a slower clock

**Found by** an outside check of the clients' record, with a backup whose clock was 15 s behind.

**How it showed.** Both origins were down for 6 s, and the backup came back first. `export` called the chosen telescope's seconds from that time `displaced`, or put them at the start of the show, and exited with 0. A step of 3 s was enough.

**Cause.** The new process had a clock that had never met the former one. It signed those seconds under its own clock with their former dates, cut off at the present. Readers then compared the two clocks as if they agreed.
The origin also took a break's dates to be on the former clock after it had converted them to its own.

**Fix.** The sender had measured the step all along. It now reports small steps too. The origin signs the date on its own clock, and puts the step into the chunk's record as a meeting. One function puts the breaks on the second's clock.
If the sender's computer has restarted, nobody has measured the step. Its own time then serves as a check, and if that shows one of over 4 s, the second is marked as undated and `export` exits with 1.

An outside test of the fix found that `export` still doubted such seconds from before an end, if the origin had restarted during the break. Readers now use the meeting for those too (TestASendersSecondsFromBeforeAnEndDoNotHangOnTheBreaksLength).

**Tests.** TestLateSecondsKeepTheirPlaceThoughTheOriginRestartsWithASlowClock, TestALateSecondTellsReadersHowItsFormerClockCompares, TestABreakIsFoundOnTheClockThatDatedTheSecond and TestARecordingFromAnotherBootSaysWhetherTheTimesStillAgree

**Cost.** Such a chunk's record is about 12 bytes longer. Readers take a sender's word for how two clocks compare, unless an earlier record has said that.

**What stays open.** A sender that never met the former clock has measured nothing (TestALateSecondIsNotDisplacedByAClockThatItsOwnHasNotMet). Its chunks look exactly like those that a stand-in has rightly displaced before a plain restart.
Readers could keep both, or name them and exit with 1. Either would also hit every earlier archive with a restart and a stand-in, since those have no meetings. That was only thought through.
