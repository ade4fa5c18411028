# A part that was shown after `--reopen` on a copy was taken for a break

**Found by** an outside test of the operator's tools. [An earlier fix](restored-origin-archives-the-break.md) had caused it.

**How it showed.** The show was ended within a minute of that start. All 39 s that viewers had played since were missing from lists, editions and the export.

**Cause.** The flag becomes a decision only after a minute. Until then, the break after the keepers' old end was taken to last until the origin's next decision, which was the new end.

**Fix.** While the flag is unsettled, that break lasts at most until the start.

**Test.** TestAnEndSoonAfterAReopenFlagLeavesThePartBetweenOnAir.
