# A sender with nothing left exited before it had said so

**Found by** an outside test of the closing.

**How it showed.** A sender was switched off after everything was archived, so `close` waited for its word. Running it again with `--rtmp off`, as the manual says, exited with 0 in 0.1 s and changed nothing.

**Cause.** A sender exited as soon as its spool was empty, which here was before it had reached an origin.

**Fix.** It stays until each origin answers, or until 5 s after its start. If none answers, it says so.

**Test.** TestASenderThatHoldsNothingSaysSoWhenItIsRunAgain.

**Cost.** Such a run takes 5 s if an origin is off, or if the link has two addresses of one origin.
