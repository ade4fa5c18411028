# Video from while the broadcast was ended was archived

**Found by** an outside test of the operator's tools.

**How it showed.** The broadcast was ended while the encoder went on sending. At the reopening the stronger origin took the show back, archived up to 30 s from before the reopening, and showed the last few.

**Cause.** The origin that stands by buffered its source whether or not the broadcast was ended, and a takeover signs all that viewers lack.

**Fix.** The buffer is emptied while the broadcast is ended. The origin that acts also drops what was made before the reopening and arrives after it.

**Test.** TestATakeoverSignsNothingFromWhileTheBroadcastWasEnded, TestAnEndLeavesAGapAndKeepsNothingThatWasMadeMeanwhile.

**Cost.** None.
