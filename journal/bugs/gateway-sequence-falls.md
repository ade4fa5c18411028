# A gateway's sequence went back after a restart with the clock set back

**Found by** a review of the gateway.

**How it showed.** The playlist's numbers fell by two for each second that the clock had lost, and players waited for numbers that they had not had.

**Cause.** A run's counts begin from the time.

**Fix.** When a new run's numbers are over 16 below the last, the gateway lifts both counts by the least multiple of 2^20 that prevents it. All gateways that saw any of the old run choose the same.

**Other options and wrong turns.** Counting from the epoch's own time fails after a leap, because a takeover begins just above the other run's *first* epoch, however long that has run. A count on the origin's disk is missing in the very cases that matter: a restore, and the other origin.

**A gateway that starts later** has not seen the old run, and listed lower numbers than the others. So each origin also stores the newest counts that it has signed or seen, every 15 segments, and begins above them if its clock gives less.

**Test.** TestAGatewaysSequenceRisesAcrossARestartWithTheClockSetBack, TestGatewaysAgreeAfterARestartWithTheClockSetBack and TestSegmentNumbersRiseAcrossARestartWithTheClockSetBack.

**Cost.** One small write every 15 s. An origin that has lost that record and its time still leaves the gateways to disagree (TestGatewaysAgreeAfterARestoreWithTheClockSetBack, an expected failure).
