# A restored copy put the show from before an earlier restart in doubt

**Found by** an outside test of the operator's tools.

**How it showed.** A single origin was restarted, copied, ended and put back from the copy. `export` then called every chunk from before the restart `maybe-off-air`, and `publish` refused them.

**Cause.** An origin that hears of an end late names the chunks of all its earlier processes, and their clocks are only assumed to agree with the end's.

**Fix.** An origin notes how far it had signed when it began a clock. Those chunks come before any end that this clock has dated, so it does not name them.
It still does once it has met another origin, since readers may then need its word on each run.

**Test.** TestACopyNamesNoRunFromBeforeTheOneThatMadeTheEnd. **Cost.** One more field for each clock. A copy from before this fix lacks it.
