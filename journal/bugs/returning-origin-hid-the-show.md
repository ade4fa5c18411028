# An origin that was off since an earlier end marked the later show as off air

**Found by** an outside test of the operator's day. The fifth release has it too.

**How it showed.** Seconds that a sender had brought late, and deleted since, left the export with exit 0: 136 of 390 frames. A sender that came later was told that its seconds were not wanted.

**Cause.** Each page of a beacon has the newest end, but the record of the earlier break may come on a later page, or later from the log. The returning origin took its own end for one that the other had never heard of, and recorded a break up to the newest end. That record was the later one, so it replaced the true one for good.

**Fix.** A break that is only inferred is now a bound. It is dated before its own end, and the earlier the longer it is, so the true record and any closer bound replace it in any order. Readers also end a bound at the next end that they know. Waiting for all pages would not have covered the log, or a crash in between.

The break that `--reopen` ends was only assumed, and so never reached the log. It is now such a bound too.

**Test.** TestAnOriginThatWasOffSinceAnEndTakesNoLaterShowForOffAir.

**Cost.** None. A record that an earlier release has already spoilt stays, and `get LINK stream` still fetches those seconds.
