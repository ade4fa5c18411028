# Video from while the broadcast was ended was archived

**Found by** an outside test of the operator's tools.

**How it showed.** The broadcast was ended while the encoder went on sending. At the reopening the stronger origin took the show back, archived up to 30 s from before the reopening, and showed the last few.

**Cause.** The origin that stands by buffered its source whether or not the broadcast was ended, and a takeover signs all that viewers lack.

**Fix.** The buffer is emptied while the broadcast is ended. The origin that acts also drops what was made before the reopening and arrives after it.
An origin that was cut off when the broadcast was ended at the other one learns when that was, even after a reopening, and does not archive what it has signed for that time and given to nobody.

**Test.** TestATakeoverSignsNothingFromWhileTheBroadcastWasEnded, TestAnEndLeavesAGapAndKeepsNothingThatWasMadeMeanwhile, TestWhatACutOffOriginSignedAfterTheEndIsNotArchived, TestAnOriginThatMissedAnEndAndItsReopeningLearnsOfBoth.

**Cost.** None. A cut-off origin learns only of the last end, and keeps that in memory. If it restarts before its waiting chunks are dealt with, they are archived. So is what it gave to viewers of its own.

**Failed attempt.** Deleting those chunks as soon as word of the end came, so that a restart could not forget it, missed the ones whose upload was already waiting for keepers. It was taken out again.
