# A server that the link names was a volunteer's for a moment after a start

**Found by** an outside check of the whole system, and by reading the code.

**How it showed.** A restarted backup listed the operator's server as a volunteer's for a second. That run could not be repeated, so it may have had another cause.

**Cause.** The origin took check-ins before it had looked the link's entry peers up.

**Fix.** Until then it lists only servers with the pass.

**Test.** TestANamedServerIsNoVolunteersWhileItsNameIsLookedUp.

**Cost.** Other servers appear only once that look-up has ended.
