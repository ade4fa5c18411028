# One damaged header ended the input from a pipe

**Found by** an outside test of limits and hangs.

**How it showed.** One flipped bit in an H.264 header on `--stdin` stopped the show until a restart.

**Cause.** The header read as a kind of video that is refused, and a refusal ends the session.

**Fix.** MPEG-TS repeats its headers, so there a refusal is final only when the next keyframe has the same one. Pictures are left out until then.

**Test.** TestAFlippedBitInAHeaderCostsOnlyItsSecond flips each bit in turn.

**Cost.** An SRT or piped encoder with the wrong format is hung up on one keyframe later. The warning comes at once, as before.
