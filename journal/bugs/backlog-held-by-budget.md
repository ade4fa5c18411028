# A backlog that the origin itself held back passed for live

**Found by** an outside test of the encoders.

**How it showed.** An encoder sent 2.16 Mbps of a budget of 2.2. After its line had stalled for 15 s, viewers played pictures over 9 s old and said `live`.

**Cause.** The budget let the source gain under 2%. Its lateness was therefore steady, and was taken for a paused clock. Nor was it passed over, since it did not seem to catch up.

**Fix.** Steady lateness is not forgiven while the origin holds the source for most of the time, or while the pictures' sizes explain their arrivals. A source that has waited for the budget counts as catching up, so what is too old goes only to the archive.

**Test.** TestASlowClockIsToldFromABacklog and TestABacklogThatOnlyTheBudgetHoldsIsPassedOver.

**Cost.** An encoder whose clock pauses on a nearly full line stayed late until it connected again, which [was mended later](pause-on-a-modest-line.md).
