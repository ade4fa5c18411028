# A server with a replaced pass stayed the operator's at the other origin

**Found by** an outside test of the operator's tools.

**How it showed.** The backup listed it with both `own` and `wrong_pass`.

**Cause.** A server stayed the operator's for its whole run, so that the link need name only one of its addresses.

**Fix.** That lapses after 7 s in which no check-in has shown it.

**Test.** TestAServerIsAVolunteersOnceItsPassIsReplaced.
