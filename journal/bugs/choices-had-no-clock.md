# A sender got no answer for an hour after the broadcast's clock had changed

**Found by** an outside check of the clients' record, with wrong clocks.

**How it showed.** A reserve held 16 s until the run ended, and `close` refused because of it. That its own clock had been set back played no part.

**Cause.** In a split, the backup restarted and took over with a clock that was an hour ahead. The operator then cut to that reserve. Its waiting seconds were judged on the former clock, by which that cut was still to come.
An origin refused no second of a telescope that was chosen in the future, since a choice had only its version for a date. For the same reason, a telescope that was cut away from after a clock was set back stayed wanted.

**Fix.** The origin that makes a choice also logs its clock and its true date, as a decision of the kind `chosen-on`. The judge puts each choice on the second's clock.
It goes by the two clocks' meeting, or else by the step that the sender has measured. A choice that is still in the future counts as made before the present. Both rules that waited or wanted more are gone.
A sender whose computer has restarted now names its tape's clock too, so the origin can supply the step.

**Tests.** TestAReserveGetsItsAnswerThoughItsTelescopeIsCutToOnALaterClock, TestASecondOnAFormerClockIsJudgedThoughItsTelescopeIsCutToLater and TestAClockThatWasSetBackMakesNoTelescopeWanted

**Cost.** Each choice takes a second decision in the log.

A later fix covers [a clock that has made up the time](dates-that-come-again.md).
