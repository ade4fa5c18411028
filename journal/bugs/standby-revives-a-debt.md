# The origin that stood by brought a settled debt back

**Found by** an outside test of the closing.

**How it showed.** With two origins, and an encoder that ran on after the end, `close` refused 24 times of 24, though the Archive card was green.

**Cause.** An origin learns from a sender's questions that its seconds are from after the end, and only the acting origin is asked. The other counted them as owed, and its word was the newer when the two compared their lists.

**Fix.** After the end, a debt that the origin on standby can only guess has the lowest serial. So it counts for a run of which nothing else is known, and replaces no other word.

**Test.** TestAnEncoderThatRunsOnAfterTheEndOwesNeitherOrigin.

**Cost.** After the end, a sender that owes something and reaches only the origin on standby is listed as silent.

## It also called a true debt settled

The same outside test then parted the origins during a reopening and a second end. The one on standby had seen the sender with nothing left, and went on saying so. `close` exited with 0 while that sender held 10 s of the show.

The origin on standby now takes that word back as soon as the sender holds a second, and only its later guesses have the lowest serial. TestAnOriginOnStandbyTakesItsWordBackOnceTheSenderHoldsMore shows that.
It can take nothing back if it loses the sender before that second too.
