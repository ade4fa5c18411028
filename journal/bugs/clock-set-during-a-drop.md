# A break was archived if the origin's clock was set during a sender's drop

**Found by** an outside check of the clients' record.

**How it showed.** The origin's clock was set an hour forward during a break, while the sender's line was down. 15 s of that break were then archived and exported, with exit status 0.

**Cause.** The sender dated those seconds by the former clock, and the origin had moved the break to the new one.

**Fix.** The sender names the former clock and gives the step. The origin judges on that clock, and signs the second with its new date if the two clocks have met. It [now does so in any case](late-seconds-on-a-slow-clock.md).

**Other options.** Calling all those seconds undated would have kept the whole drop out of the archive after any earlier end.

**Test.** TestABreakIsFoundOnTheClockThatDatedTheSecond. On real programs the export now has the drop without the break.

**Cost.** The sender exits with 1 for the break's seconds, as it does for any that are not wanted after a clock was set. Its messages and its note each have one more field.
